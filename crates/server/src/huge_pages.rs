//! Maps the executable's code with huge pages.
//!
//! Each wake-up runs through a few hundred pages of code with an empty TLB, and a TLB miss is slow in
//! a virtual machine (journal/measurements/member-step-cost.md). All node processes share the huge
//! pages.

use std::ffi::{c_int, c_void};
use std::fs::File;
use std::io;

const HUGE_PAGE_BYTES: usize = 2 << 20;

unsafe extern "C" {
    /// The first byte of the executable's image. The linker defines both symbols.
    static __executable_start: u8;
    /// The byte after its code.
    static etext: u8;
}

/// Asks the kernel for huge pages. Where it has none for files, nothing changes.
pub fn request_huge_code_pages() {
    let start = (&raw const __executable_start)
        .addr()
        .next_multiple_of(HUGE_PAGE_BYTES);
    let length =
        (&raw const etext).addr().saturating_sub(start) / HUGE_PAGE_BYTES * HUGE_PAGE_BYTES;
    // One page at a time, because an unmapped gap between two segments fails the whole call.
    let pages = (start..start + length).step_by(HUGE_PAGE_BYTES);
    let collapse_page = |page| advise_page(page, &[libc::MADV_HUGEPAGE, libc::MADV_COLLAPSE]);
    let result = pages.clone().map(collapse_page).reduce(Result::or);
    // A reload would remove a debugger's breakpoints.
    if let Some(Err(error)) = result
        && (cfg!(debug_assertions) || !reload_pages(pages))
    {
        tracing::debug!(%error, "no huge pages for code");
    }
}

/// Evicts `pages` from the page cache and reads them again. Returns whether huge pages are then mapped.
///
/// Only a kernel with `CONFIG_READ_ONLY_THP_FOR_FS`, or a recent one, collapses the pages of a file. Others
/// still read a huge page at a time after `MADV_HUGEPAGE`, if the file system has large folios.
fn reload_pages(pages: impl Iterator<Item = usize>) -> bool {
    if has_huge_file_pages() {
        return true;
    }
    // The pages of a new executable are dirty, and are not evicted until they are written.
    let _ = File::open("/proc/self/exe").and_then(|file| file.sync_data());
    let advices = [
        // Only mapped pages are evicted.
        libc::MADV_POPULATE_READ,
        libc::MADV_PAGEOUT,
        // This frees the page table, which would be filled with small entries again.
        libc::MADV_DONTNEED,
        libc::MADV_POPULATE_READ,
    ];
    pages.for_each(|page| drop(advise_page(page, &advices)));
    has_huge_file_pages()
}

fn has_huge_file_pages() -> bool {
    let text = std::fs::read_to_string("/proc/self/smaps_rollup").unwrap_or_default();
    let mut sizes = text
        .lines()
        .filter_map(|line| line.strip_prefix("FilePmdMapped:"));
    sizes.any(|size| size.trim() != "0 kB")
}

fn advise_page(address: usize, advices: &[c_int]) -> io::Result<()> {
    for &advice in advices {
        // SAFETY: The page belongs to the executable's read-only segments. They have no relocations, so
        // a page that is discarded is read from the file again with the same contents.
        if unsafe { libc::madvise(address as *mut c_void, HUGE_PAGE_BYTES, advice) } != 0 {
            return Err(io::Error::last_os_error());
        }
    }
    Ok(())
}
