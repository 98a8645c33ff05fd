//! The system's allocator for a device, and mimalloc for a node.
//!
//! A node makes frames on one thread and frees them on another, which the system's allocator is slow at. But mimalloc
//! keeps what was freed for a second, which doubles the memory of a device that joins a large space.
#![expect(unsafe_code, reason = "a global allocator cannot be written without it")]

use std::{
    alloc::{GlobalAlloc, Layout, System},
    sync::atomic::{AtomicBool, Ordering::Relaxed},
};

use mimalloc::MiMalloc;

#[global_allocator]
static ALLOCATOR: Allocator = Allocator;
static IS_NODE: AtomicBool = AtomicBool::new(false);

struct Allocator;

/// Takes all further memory from mimalloc.
pub fn become_node() {
    // Huge pages would save a node under a tenth of its processor time, for a third more memory.
    #[cfg(target_os = "linux")]
    let _ = rustix::thread::disable_transparent_huge_pages(true);
    IS_NODE.store(true, Relaxed);
}

/// Has mimalloc give freed memory back at once. That takes two fifths off a busy node's peak, and costs it page faults.
pub fn keep_nothing_freed() {
    /// `mi_option_purge_delay`, which the bindings do not name.
    const PURGE_DELAY: libmimalloc_sys::mi_option_t = 15;
    // SAFETY: it stores a number in a static table, after checking the index. No other thread uses mimalloc yet.
    unsafe { libmimalloc_sys::mi_option_set(PURGE_DELAY, 0) }
}

fn owns(block: *mut u8) -> bool {
    // SAFETY: it takes any address, and only looks it up in mimalloc's map of its pages.
    IS_NODE.load(Relaxed) && unsafe { libmimalloc_sys::mi_is_in_heap_region(block.cast()) }
}

// SAFETY: each call is passed on as it is, and a block always goes back to the allocator that made it. mimalloc makes
// none until the flag is set, for good, and whoever is handed one of its blocks sees that.
unsafe impl GlobalAlloc for Allocator {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        unsafe { if IS_NODE.load(Relaxed) { MiMalloc.alloc(layout) } else { System.alloc(layout) } }
    }

    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        unsafe { if IS_NODE.load(Relaxed) { MiMalloc.alloc_zeroed(layout) } else { System.alloc_zeroed(layout) } }
    }

    unsafe fn realloc(&self, block: *mut u8, layout: Layout, size: usize) -> *mut u8 {
        unsafe { if owns(block) { MiMalloc.realloc(block, layout, size) } else { System.realloc(block, layout, size) } }
    }

    unsafe fn dealloc(&self, block: *mut u8, layout: Layout) {
        unsafe { if owns(block) { MiMalloc.dealloc(block, layout) } else { System.dealloc(block, layout) } }
    }
}
