//! Spellings of one device that have different canonical forms.

use nilhaven_identifier::{
    IdentifierType::Device, InvalidIdentifier::*, NormalizedIdentifier, Rules, add_equivalents,
    normalize,
};
use proptest::prelude::*;

fn list_saved_forms(reported: &str) -> Vec<NormalizedIdentifier> {
    let mut saved = vec![Rules::Stored.normalize(Device, reported, None).unwrap()];
    add_equivalents(&mut saved);
    saved
}

#[test]
fn a_report_in_any_accepted_spelling_matches_every_other() {
    for spellings in [
        &[
            "00008030-001A2B3C4D5E802E",
            "00008030-001a2b3c4d5e802e",
            "00008030001A2B3C4D5E802E",
            "00008030001a2b3c4d5e802e",
        ][..],
        &["00008110-0001234567890123", "000081100001234567890123"],
        &["00:00:5E:EF:10:00:00:01", "00:00:5e:ef:10:00:00:01"],
        &["1A2B-3C4D", "1a2b-3c4d"],
        &[
            "43:51:43:A1:B5:FC:8B:B7:0A:3A:A9:B1:0F:66:73:A8",
            "43:51:43:a1:b5:fc:8b:b7:0a:3a:a9:b1:0f:66:73:a8",
        ],
    ] {
        for reported in spellings {
            for queried in spellings {
                let form = normalize(Device, queried, None).unwrap();
                assert!(
                    list_saved_forms(reported).contains(&form),
                    "{queried} misses {reported}"
                );
                // A member that runs release 0.4.0 has this token, too.
                assert_eq!(Rules::Release0_4.normalize(Device, queried, None), Ok(form));
            }
        }
    }
}

#[test]
fn an_unusual_spelling_is_rejected_and_a_saved_one_matches_the_usual_one() {
    let (uuid, imei) = ("6B1D40E2-93AC-4F17-8E55-0C7A2D9B31F4", "352099001761481");
    let (udid, mac) = ("00008030-001A2B3C4D5E802E", "00:00:5E:00:53:01");
    for (unusual, usual, expected) in [
        ("352,099,001,761,481", imei, DeviceSeparators),
        ("352,099,001,761,481.00", imei, DeviceSeparators),
        ("352'099'001'761'481", imei, DeviceSeparators),
        ("35_209900_176148", imei, DeviceSeparators),
        ("00.00.5E.00.53.01", mac, DeviceSeparators),
        ("00_00_5e_00_53_01", mac, DeviceSeparators),
        ("0000 5E00 5301", mac, DeviceSeparators),
        (
            "6B1D40E2 93AC 4F17 8E55 0C7A2D9B31F4",
            uuid,
            DeviceSeparators,
        ),
        (
            "6b1d40e2_93ac_4f17_8e55_0c7a2d9b31f4",
            uuid,
            DeviceSeparators,
        ),
        (
            "6B1D40E2-93AC-4F17-8E550C7A2D9B31F4",
            uuid,
            DeviceSeparators,
        ),
        ("00008030 001A2B3C4D5E802E", udid, DeviceSeparators),
        ("00008030-001A2b3c4D5E802E", udid, DeviceLetterCase),
        ("1A2B-3c4d", "1a2b-3c4d", DeviceLetterCase),
    ] {
        assert_eq!(normalize(Device, unusual, None), Err(expected), "{unusual}");
        let saved = list_saved_forms(unusual);
        assert_eq!(
            Rules::Release0_4.normalize(Device, unusual, None).as_ref(),
            Ok(&saved[0])
        );
        let form = normalize(Device, usual, None).unwrap();
        assert_eq!(form.find_equivalent(&saved), Some(0), "{unusual}");
    }
}

#[test]
fn other_device_ids_have_one_form() {
    for value in [
        "6B1D40E2-93AC-4F17-8E55-0C7A2D9B31F4",
        "00:00:5E:00:53:01",
        "352099001761481",
        "507f1f77bcf86cd799439011",
        "000000000000000000000123",
        "d-20240105",
        "2024-01-05-0001",
        "123456_789012",
        "fp_8Kq2-aB3d",
        "6b1d40e293ac4f17|8e550c7a2d9b31",
    ] {
        let expected = normalize(Device, value, None).expect(value);
        assert_eq!(list_saved_forms(value), [expected], "{value}");
    }
}

proptest! {
    #[test]
    fn every_added_form_has_the_same_forms(
        value in "(0000[68]|35)?[0-9a-cA-C]{1,8}([-:., _]?[0-9a]{1,8}){1,6}",
    ) {
        prop_assume!(Rules::Stored.normalize(Device, &value, None).is_ok());
        let mut saved = list_saved_forms(&value);
        let form_count = saved.len();
        add_equivalents(&mut saved);
        prop_assert_eq!(saved.len(), form_count);
    }
}
