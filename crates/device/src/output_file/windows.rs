//! Who may open an output file on Windows: it inherits its folder's access control list.

use std::fs::File;

pub(super) fn set_mode(_draft: &mut tempfile::Builder, _mode: u32) {}

/// Leaves a draft with its folder's access control list.
pub fn inherit_access(_draft: &File, _old: &File) {}
