//! Open bugs of the reader. Each test asserts the correct result, and is expected to fail.

use nilhaven_api::Category;
use nilhaven_import::{ReadOptions, ReportReader};

#[test]
#[should_panic(expected = "a case number is read as the device")]
fn known_issue_a_shift_of_every_row_makes_other_text_the_device() {
    let file = tempfile::NamedTempFile::new().unwrap();
    // Each row has two unquoted case numbers, and omits its note.
    std::fs::write(&file, "cases,device,note\nc-1,c-2,d-1\nc-3,c-4,d-2\n").unwrap();
    let options = ReadOptions {
        category: Some(Category::Other),
        confirmed_at: Some("2024-01-05T00:00:00Z".parse().unwrap()),
        ..ReadOptions::default()
    };
    let reader = ReportReader::open(file.path(), options).unwrap();
    for parsed in reader.flat_map(Result::unwrap) {
        let device = parsed.report.identifiers[0].value();
        assert!(
            device.starts_with("d-"),
            "a case number is read as the device: {device}"
        );
    }
}
