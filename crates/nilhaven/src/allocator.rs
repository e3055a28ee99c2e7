//! The global allocator: mimalloc, behind a cache of the blocks that each thread has freed last.
//!
//! A node wakes with cold CPU caches. mimalloc hands out all free blocks of a page before it reuses one, and
//! returns empty pages at once, so most temporary values of a step would be written to cold memory
//! (journal/measurements/cpu-time-by-layer.md).

use std::alloc::{GlobalAlloc, Layout};
use std::cell::Cell;
use std::ptr::NonNull;

use mimalloc::MiMalloc;

/// The alignment of every cached block, and the least difference between the sizes of two classes.
const BLOCK_ALIGNMENT: usize = 16;
/// Holds the words of a large batch.
const MAX_BLOCK_BYTES: usize = 128 << 10;
const CLASS_COUNT: usize = SizeClass::from_size(MAX_BLOCK_BYTES).index + 1;
/// A class takes no further block once it holds this much, so a thread's cache stays below 2.5 MiB.
const FULL_LIST_BYTES: usize = 32 << 10;

thread_local! {
    static CACHE: BlockCache = const { BlockCache([const { FreeList::new() }; _]) };
}

/// The layouts that share a size of block. Like mimalloc, it divides each power of two into four classes.
#[derive(Clone, Copy, PartialEq, Eq)]
struct SizeClass {
    index: usize,
    block_bytes: usize,
}

impl SizeClass {
    /// Returns the class of `layout`, or `None` if its blocks are not cached.
    #[inline]
    fn from_layout(layout: Layout) -> Option<Self> {
        ((1..=MAX_BLOCK_BYTES).contains(&layout.size()) && layout.align() <= BLOCK_ALIGNMENT)
            .then(|| Self::from_size(layout.size()))
    }

    #[inline]
    const fn from_size(size: usize) -> Self {
        let shift = ((size - 1) | (4 * BLOCK_ALIGNMENT)).ilog2() - 2;
        let step_index = (size - 1) >> shift;
        Self {
            index: 4 * (shift - BLOCK_ALIGNMENT.ilog2()) as usize + step_index,
            block_bytes: (step_index + 1) << shift,
        }
    }

    /// Returns the layout with which mimalloc allocates and frees this class's blocks.
    #[inline]
    fn get_block_layout(self) -> Layout {
        Layout::from_size_align(self.block_bytes, BLOCK_ALIGNMENT).expect("a block is small")
    }
}

type Block = NonNull<u8>;

/// A stack of the free blocks of one class, which it owns. Each starts with the address of the next.
struct FreeList {
    first: Cell<Option<Block>>,
    byte_count: Cell<usize>,
}

impl FreeList {
    const fn new() -> Self {
        Self {
            first: Cell::new(None),
            byte_count: Cell::new(0),
        }
    }
}

/// Indexed by [`SizeClass::index`].
struct BlockCache([FreeList; CLASS_COUNT]);

impl BlockCache {
    #[inline]
    fn pop_block(&self, class: SizeClass) -> Option<Block> {
        let list = &self.0[class.index];
        let block = list.first.get()?;
        // SAFETY: the list owns `block`, and `push_block` has written the next address to its start.
        list.first.set(unsafe { block.cast().read() });
        list.byte_count.update(|count| count - class.block_bytes);
        Some(block)
    }

    /// Takes ownership of `block` and returns true, unless the list of `class` is full.
    ///
    /// # Safety
    /// `block` must be from mimalloc with the layout of `class`, and otherwise unused.
    #[inline]
    unsafe fn push_block(&self, class: SizeClass, block: Block) -> bool {
        let list = &self.0[class.index];
        if list.byte_count.get() >= FULL_LIST_BYTES {
            return false;
        }
        // SAFETY: the block is unused, and its size and alignment are at least `BLOCK_ALIGNMENT`.
        unsafe { block.cast().write(list.first.replace(Some(block))) };
        list.byte_count.update(|count| count + class.block_bytes);
        true
    }
}

impl Drop for BlockCache {
    fn drop(&mut self) {
        let mut size = 1;
        while size <= MAX_BLOCK_BYTES {
            let class = SizeClass::from_size(size);
            while let Some(block) = self.pop_block(class) {
                // SAFETY: see `push_block`.
                unsafe { MiMalloc.dealloc(block.as_ptr(), class.get_block_layout()) };
            }
            size = class.block_bytes + 1;
        }
    }
}

/// See the module's documentation.
pub struct CachingAllocator;

// SAFETY: a layout has the same class on every thread, and each block of that class is from mimalloc with the class's
// layout, which fits it. A block is either allocated or in one list. No method allocates through the global
// allocator, and neither does `thread_local!`. After a thread's cache is dropped, the thread uses mimalloc directly.
unsafe impl GlobalAlloc for CachingAllocator {
    #[inline]
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        let class = SizeClass::from_layout(layout);
        if let Some(class) = class
            && let Ok(Some(block)) = CACHE.try_with(|cache| cache.pop_block(class))
        {
            return block.as_ptr();
        }
        // SAFETY: neither layout has size 0.
        unsafe { MiMalloc.alloc(class.map_or(layout, SizeClass::get_block_layout)) }
    }

    #[inline]
    unsafe fn dealloc(&self, pointer: *mut u8, layout: Layout) {
        let class = SizeClass::from_layout(layout);
        // SAFETY: `pointer` is from `alloc` with `layout`, and so from mimalloc with the layout of its class, if any.
        unsafe {
            let block = Block::new_unchecked(pointer);
            if class.is_none_or(|class| {
                CACHE.try_with(|cache| cache.push_block(class, block)) != Ok(true)
            }) {
                MiMalloc.dealloc(pointer, class.map_or(layout, SizeClass::get_block_layout));
            }
        }
    }

    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        // SAFETY: the caller guarantees a size above 0, and only the allocated bytes are written.
        unsafe {
            if SizeClass::from_layout(layout).is_none() {
                return MiMalloc.alloc_zeroed(layout);
            }
            let pointer = self.alloc(layout);
            if !pointer.is_null() {
                pointer.write_bytes(0, layout.size());
            }
            pointer
        }
    }

    unsafe fn realloc(&self, pointer: *mut u8, layout: Layout, new_size: usize) -> *mut u8 {
        // SAFETY: the caller guarantees that `pointer` is allocated with `layout`, and that the new layout is valid.
        // A block of one class fits all of its layouts.
        unsafe {
            let new_layout = Layout::from_size_align_unchecked(new_size, layout.align());
            match [layout, new_layout].map(SizeClass::from_layout) {
                [None, None] => MiMalloc.realloc(pointer, layout, new_size),
                [class, new_class] if class == new_class => pointer,
                _ => {
                    let new_pointer = self.alloc(new_layout);
                    if !new_pointer.is_null() {
                        new_pointer.copy_from_nonoverlapping(pointer, new_size.min(layout.size()));
                        self.dealloc(pointer, layout);
                    }
                    new_pointer
                }
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use std::hint::black_box;

    use super::*;

    fn count_cached_bytes() -> usize {
        CACHE.with(|cache| cache.0.iter().map(|list| list.byte_count.get()).sum())
    }

    #[test]
    fn each_size_fits_the_one_block_size_of_its_class() {
        let mut block_sizes = [0; CLASS_COUNT];
        for size in 1..=MAX_BLOCK_BYTES {
            let SizeClass { index, block_bytes } = SizeClass::from_size(size);
            assert!((size..size + size / 4 + BLOCK_ALIGNMENT).contains(&block_bytes));
            assert!(block_bytes.is_multiple_of(BLOCK_ALIGNMENT));
            let previous = std::mem::replace(&mut block_sizes[index], block_bytes);
            assert!(previous == 0 || previous == block_bytes, "size is {size}");
        }
    }

    #[test]
    fn the_block_that_was_freed_last_is_reused_first_and_can_be_zeroed() {
        let [first, second] = black_box([vec![1_u8; 1000], vec![2; 1000]]);
        let addresses = [second.as_ptr().addr(), first.as_ptr().addr()];
        drop((first, second));
        let reused = black_box([vec![0_u8; 990], vec![0; 1010]]);
        assert_eq!(
            reused.each_ref().map(|block| block.as_ptr().addr()),
            addresses
        );
        assert!(reused.iter().flatten().all(|&byte| byte == 0));
    }

    #[test]
    fn resizing_keeps_the_contents_in_and_beyond_all_classes() {
        let expected = Vec::from_iter((0..4 * MAX_BLOCK_BYTES).map(|index| (index % 251) as u8));
        let mut bytes = Vec::new();
        let sizes = (1..=expected.len().isqrt()).map(|root| root * root);
        for size in sizes.clone().chain(sizes.rev()) {
            bytes.reserve_exact(size.saturating_sub(bytes.len()));
            bytes.extend_from_slice(&expected[bytes.len().min(size)..size]);
            bytes.truncate(size);
            bytes.shrink_to_fit();
            assert!(black_box(&bytes)[..] == expected[..size], "size is {size}");
        }
    }

    #[test]
    fn a_value_with_a_large_alignment_gets_no_cached_block() {
        #[repr(align(128))]
        struct Aligned(#[expect(dead_code, reason = "it sets the size")] u8);

        drop(black_box(vec![vec![1_u8; 100]; 64]));
        let values = black_box([(); 64].map(|()| Box::new(Aligned(1))));
        assert!((values.iter()).all(|value| (&raw const **value).is_aligned()));
    }

    #[test]
    fn a_thread_that_frees_the_blocks_of_another_keeps_a_bounded_number() {
        let sizes = (1..=MAX_BLOCK_BYTES.isqrt()).map(|root| root * root);
        let blocks =
            Vec::from_iter(sizes.flat_map(|size| vec![vec![1_u8; size]; 65_536 / size + 2]));
        let consumer = std::thread::spawn(move || {
            drop(blocks);
            count_cached_bytes()
        });
        assert!((1 << 20..5 << 19).contains(&consumer.join().unwrap()));
    }
}
