//! Maps the executable's code with huge pages.
//!
//! Each wake-up runs through a few hundred pages of code with an empty TLB, and a TLB miss is slow in
//! a virtual machine (journal/wake-ups.md). All node processes share the huge pages.

use std::ffi::c_void;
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
    if let Some(Err(error)) = pages.map(collapse_page).reduce(Result::or) {
        tracing::debug!(%error, "no huge pages for code");
    }
}

fn collapse_page(address: usize) -> io::Result<()> {
    for advice in [libc::MADV_HUGEPAGE, libc::MADV_COLLAPSE] {
        // SAFETY: neither advice changes the contents or the protection of any page.
        if unsafe { libc::madvise(address as *mut c_void, HUGE_PAGE_BYTES, advice) } != 0 {
            return Err(io::Error::last_os_error());
        }
    }
    Ok(())
}
