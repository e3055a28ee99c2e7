//! Expiry of reports, by their own time and by the maximum report age.

pub(crate) mod cursor;
pub(crate) mod look_ahead;
pub(crate) mod report_age;
pub(crate) mod schedule_rows;
pub(crate) mod timeline;
