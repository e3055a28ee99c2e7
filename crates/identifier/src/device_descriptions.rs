//! Recognizes builds, models and browsers. Many devices share each, so one report would flag them all.

use std::sync::LazyLock;

use regex::Regex;

use crate::InvalidIdentifier;

/// No rule takes a hyphen or an underscore before a number, because `iphone-17` is an ordinary ID.
const DESCRIPTION_PATTERN: &str = r"(?x-u)^(?:
    # Android build IDs and fingerprints, and Xiaomi firmware.
      (?:Build/)? [A-Z]{2}(?:[0-9][A-Z]|[A-Z][0-9]) \.[12][0-9][01][0-9][0-3][0-9]\.[0-9]{3} (?:\.\w+)* (?:\ [a-z]+-keys)?
    | [[:print:]]+ :(?:user|userdebug|eng)/(?:release|test|dev)-keys
    | (?:V|OS)[0-9]{1,3}(?:\.[0-9]{1,2}){3}\.[A-Z]{7}
    # Platforms, emulators and HTTP libraries.
    | Win(?:32|64) | MacIntel | (?:Linux\ )?(?:x86_64|aarch64|armv[78]l) | arm64-v8a | armeabi-v7a | (?:sdk_gphone(?:64)?|generic)_(?:arm64|x86(?:_64)?)
    | (?i:android|ios|windows) [12][0-9](?:\.[0-9])*
    # Model codes.
    | (?i: (?:samsung[\ -])? (?:SM-[AFGJMNSTX][0-9]{3}(?:[a-z][a-z0-9]?)? | GT-[INPS][0-9]{4}[a-z]?) (?:/DS)?
         | (?:iPhone|iPad|iPod|Watch|i?Mac[a-z]*) [0-9]{1,2},[0-9]{1,2} )
    # A product, then only words, versions and short model numbers.
    | (?i: (?:(?:mobile|google|microsoft|mozilla|apple)\ )?
           (?: android|ios|ipados|windows|mac\ ?os|linux|ubuntu|chrome(?:book|\ ?os)?|chromium|firefox|safari|edge|opera|brave|internet\ explorer
             | apple|iphone|ipad|i?mac|macbook|macintosh|pixel|nexus|samsung|galaxy|xiaomi|redmi|poco|huawei|honor|oneplus|oppo|vivo|realme|moto|motorola|nokia|xperia|tecno|fairphone )
           (?: \ (?:[a-z]{1,7} | internet | [a-z]?[0-9]{1,2}[a-z]?\+? | 1[0-9]{2} | /) | [\ /][0-9]{1,3}(?:[._][0-9]+)+ )*
           (?: \ ?\( \w{1,7} (?:\ generation|\ [0-9]{1,2})? \) )? )
    | (?i: (?:iphone1[0-9]|pixel[6-9]a?) (?:pro|plus|mini|max|xl)+ )
    # A kind of device or channel.
    | Other | OTHER | (?iu: atm|pos|vivaldi|(?:yandex|uc)\ browser|generic\ smartphone|handy|rechner|mobil|mobiel|ordinateur|portable|tablette|m[oó]vil|ordenador|celular|cellulare|computador|t[eé]l[eé](?:phone|fon[oe]?)|телефон|手机|电脑 )
    | (?i: (?:(?:mobile|desktop|tablet|laptop|smartphone|phone|computer|pc|web|browser|app|native|online|banking|android|ios|iphone|ipad|windows|mac|chrome|safari|firefox)[\ _-]?){1,3} )
)$";

/// Builds, versions and models whose form an organization's own IDs can have too, such as `TA-1234`.
const AMBIGUOUS_PATTERN: &str = r"(?x-u)^(?:
      (?:[\w\ .;-]{1,24}\ \(?)? (?:Build/)? (?i:[a-z][a-z0-9]{3}) \.[12][0-9][01][0-9][0-3][0-9]\.[0-9]{3} (?:\.\w+)* (?:\ [a-z]+-keys)? \)?
    | [N-W][0-9A-Z][A-Z]{1,4}[23][0-9]\.[0-9]{1,3}(?:-[0-9]{1,3})+
    | (?:Build/)? (?:IMM|JDQ|JZO|KOT|KTU|LMY|LRX|MMB|MHC|MOB|MRA|MTC|N2G|N6F|NBD|NHG|NJH|NMF|NRD) [0-9]{2}[A-Z] (?:\.\w+)?
    | [AFGMNS][0-9]{3}[A-Z][A-Z1]?(?:XX|UE|SQ)[US][0-9A-Z][A-Z]{3}[0-9A-Z]
    | v?[0-9]{1,2}\.[0-9]{1,2}\.[0-9]{1,2} (?:\ \(\w+\))? | (?:6\.[123]|10\.0)\.[0-9]{4,5}(?:\.[0-9]{1,5})?
    | [0-9]{1,2}\.[0-9] (?:\ \(\w+\))? | (?:1904[1-5]|22000|226[23]1|26100)\.[0-9]{1,4} | 1[0-9]{2}\.0\.(?:0\.0|[0-9]{4}\.[0-9]{1,3})
    | [A-Za-z][A-Za-z-]+ / [0-9]{1,4}(?:\.[0-9]{1,4}){1,2} | [A-Za-z]+ / [0-9]{2,3}\.0\.[0-9]{1,4}\.[0-9]{1,3}
    | XQ-[A-Z]{2}[0-9]{2} | TA-1[0-6][0-9]{2} | L[GM]-[A-Z][0-9]{3}[A-Z]{0,2} | 2[0-9][01][0-9][0-9A-Z]{3,4}[A-Z]{1,2}G | ONEPLUS\ A[0-9]{4} | Infinix\ X[0-9]{3,4}[A-Z]?
    | (?:CPH|RMX)[0-9]{4} (?:_1[0-9]\.[\w.()]+)? | XT[0-9]{4}-[0-9] | M[12][0-9]{3}[A-Z][0-9]{1,2}[A-Z]{1,3} | [A-Z]{3}-(?:LX[0-9]|AL[0-9]0|L[0-9]9)[A-Z]?
    | iPhone1[0-9] | Pixel[2-9]a? | (?i:other)
)$";

static DESCRIPTION: LazyLock<Regex> =
    LazyLock::new(|| Regex::new(DESCRIPTION_PATTERN).expect("the pattern is valid"));

static AMBIGUOUS_DESCRIPTION: LazyLock<Regex> =
    LazyLock::new(|| Regex::new(AMBIGUOUS_PATTERN).expect("the pattern is valid"));

/// Most are hexadecimal, but have too few digits to identify a device.
static APPLE_BUILD: LazyLock<Regex> = LazyLock::new(|| {
    Regex::new("^(?:1[5-9]|2[0-6])[A-H](?:[0-9]{2,4}|5[0-9]{3}[a-z])$")
        .expect("the pattern is valid")
});

pub(crate) fn compile_patterns() {
    LazyLock::force(&DESCRIPTION);
}

/// Rejects the device `canonical` if it is a description, and cannot be an ID.
pub(crate) fn check_not_description(canonical: &str) -> Result<(), InvalidIdentifier> {
    match !is_hexadecimal(canonical) && DESCRIPTION.is_match(canonical) {
        true => Err(InvalidIdentifier::DeviceDescription),
        false => Ok(()),
    }
}

/// Returns whether `text` has the form of a build, a model, a browser, an operating system or a kind of device.
///
/// Some of these are valid devices, since an ID can have the same form.
pub fn is_device_description(text: &str) -> bool {
    APPLE_BUILD.is_match(text)
        || !is_hexadecimal(text)
            && (DESCRIPTION.is_match(text) || AMBIGUOUS_DESCRIPTION.is_match(text))
}

/// Nearly every ID is, and then needs no pattern.
fn is_hexadecimal(text: &str) -> bool {
    (text.bytes()).all(|byte| byte.is_ascii_hexdigit() || byte == b'-')
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn builds_models_and_browsers_are_descriptions() {
        let values = "UP1A.231005.007|TP1A.220624.014.G991BXXU5CVK1|QKQ1.190828.002 test-keys|Build/OPM1.171019.011|NRD90M\
            |google/oriole/oriole:14/UP1A.231005.007/10754064:user/release-keys|G991BXXU5CVK1|V14.0.4.0.TKXEUXM\
            |17.2.1|10.0.19045|10.0.22631.3007|20G75|SM-G991B|samsung SM-A525F/DS|iPhone14,2|MacBookPro18,1|CPH2451|M2101K6G|VOG-L29\
            |Firefox|Mobile Safari|Chrome 120|Chrome/120.0.6099.71|Android App|iOS 17.2|Windows 10|iPhone 13 Pro Max|Pixel 7a|Pixel7\
            |Galaxy S21 Ultra|Redmi Note 12|Desktop|mobile app|MOBILE_WEB|android-app\
            |21A329|22A3354|21A5248v|iOS 17.0 (21A329)|Android14|Win32|Linux x86_64|S1RXS32.50-13-25|22631.3007|120.0.6099.71\
            |XQ-CT54|2201116SG|LM-G900|iPhone SE (2nd generation)|okhttp/4.12.0|Mac OS X 10_15_7|Pixel 7 Build/UP1A.231005.007";
        for value in values.split('|') {
            assert!(is_device_description(value), "{value}");
        }
    }

    #[test]
    fn an_id_that_contains_a_product_name_is_accepted() {
        let values = "iphone-17|android_7f3a9c21|mobile-1|DESKTOP-QKRTMVB|Galaxy Tab R58M123ABCD|SM-G991B:7f3a9c21d04e68b5\
            |UP1A.231005.007/7f3a9c21d04e68b5|pc7|web 4711|21a329|21A32907|host/198.51.100.7|R58M123ABCD|GA1.2.1234567890.1700000000";
        for value in values.split('|') {
            assert!(!is_device_description(value), "{value}");
        }
    }
}
