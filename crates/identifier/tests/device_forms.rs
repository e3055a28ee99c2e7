//! Spellings of one device that had different forms in normalization version 2.

use nilhaven_identifier::{
    IdentifierType::Device, InvalidIdentifier::DeviceSeparators, Rules, normalize,
};
use proptest::prelude::*;

/// The last spelling of each list is canonical. Release 0.5.0 saved every report under it.
#[test]
fn every_accepted_spelling_has_one_form() {
    for spellings in [
        &[
            "00008030-001A2B3C4D5E802E",
            "00008030-001a2b3c4d5e802e",
            "00008030001A2B3C4D5E802E",
            "00008030-001A2b3c4D5E802E",
            "00008030001a2b3c4d5e802e",
        ][..],
        &["00008110-0001234567890123", "000081100001234567890123"],
        &["00:00:5E:EF:10:00:00:01", "00:00:5e:ef:10:00:00:01"],
        &["1A2B-3C4D", "1A2B-3c4d", "1a2b-3c4d"],
        &["Acc-12345678", "acc-12345678"],
        &[
            "43:51:43:A1:B5:FC:8B:B7:0A:3A:A9:B1:0F:66:73:A8",
            "43:51:43:a1:b5:fc:8b:b7:0a:3a:a9:b1:0f:66:73:a8",
        ],
    ] {
        for spelling in spellings {
            let form = normalize(Device, spelling, None).unwrap();
            assert_eq!(Some(&form.value()), spellings.last());
            let saved = Rules::Release0_4.normalize(Device, spelling, None).unwrap();
            assert_eq!(saved.to_current_form(), form);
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
    ] {
        assert_eq!(normalize(Device, unusual, None), Err(expected), "{unusual}");
        let form = normalize(Device, usual, None).unwrap();
        let saved = Rules::Release0_4.normalize(Device, unusual, None).unwrap();
        assert_eq!(saved.to_current_form(), form, "{unusual}");
        assert_eq!(Rules::Stored.normalize(Device, unusual, None), Ok(form));
    }
}

#[test]
fn other_device_ids_keep_their_form() {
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
        assert_eq!(
            Rules::Release0_4.normalize(Device, value, None),
            Ok(expected)
        );
    }
}

proptest! {
    #[test]
    fn the_canonical_form_is_a_fixed_point(
        value in "(0000[68]|35)?[0-9a-cA-C]{1,8}([-:., _]?[0-9a]{1,8}){1,6}",
    ) {
        prop_assume!(Rules::Stored.normalize(Device, &value, None).is_ok());
        let form = Rules::Stored.normalize(Device, &value, None).unwrap();
        prop_assert_eq!(&form.to_current_form(), &form);
        prop_assert_eq!(Rules::Stored.normalize(Device, form.value(), None), Ok(form));
    }
}
