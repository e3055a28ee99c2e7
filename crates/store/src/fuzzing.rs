//! Parser checks that the property tests and the fuzz targets share. Each panics on a violation.

use crate::replication::network::messages::Frame;
use crate::state::schema::Record;
use crate::types::codec::{decode, encode};

/// Asserts that `bytes` is refused as a wire frame, or decodes to one with a stable encoding.
pub fn check_frame(bytes: &[u8]) {
    if let Ok(frame) = decode::<Frame>(bytes) {
        let canonical = encode(&frame);
        let decoded = decode::<Frame>(&canonical).expect("an encoded frame decodes");
        assert_eq!(encode(&decoded), canonical);
    }
}

/// Asserts that `bytes` is refused as a report record, or decodes to one that round-trips.
pub fn check_record(bytes: &[u8]) {
    if let Ok(record) = Record::decode(bytes, "case") {
        let decoded = Record::decode(&record.encode(), "case").expect("an encoded record decodes");
        assert_eq!(decoded.report, record.report);
    }
}
