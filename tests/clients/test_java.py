"""The Java client's unit tests, and its ISO 20022 example."""

import os
import re
import subprocess
import time
from datetime import UTC, datetime
from pathlib import Path

import pytest

from nilhaven import Client, Identifier, Report

ROOT = Path(__file__).parents[2]
MESSAGE = (ROOT / "examples/iso20022/pacs008.xml").read_text()
PAYMENT_IDS = ["8a562c67-ca16-48ba-b074-65581be6f011", "BANKNL2A/MSG-0042/2", "BANKNL2A/MSG-0042/3"]


def test_unit_tests_pass(java_command):
    classes = [f"nilhaven.client.{path.stem}" for path in ROOT.glob("java/src/test/**/*Test.java")]
    command = [*java_command, "org.junit.runner.JUnitCore", *classes]
    result = subprocess.run(command, capture_output=True, text=True, timeout=300, check=False)
    assert classes and result.returncode == 0, result.stdout


@pytest.fixture(scope="module")
def run_example(java_command, members, tmp_path_factory):
    urls = [",".join(node["url"] for node in member["nodes"]) for member in members]
    # The second creditor, the first debtor, and identifiers that the message lacks.
    flagged = [
        Identifier("iban", "GB82 WEST 1234 5698 7654 32"),
        Identifier("iban", "NL91ABNA0417164300"),
        Identifier("phone", "020 7946 0123", "GB"),
        Identifier("lei", "506700GE1G29325QX363"),
        Identifier("upi", "payee.17@okbank"),
        Identifier("au_account", "062000 48120937"),
        Identifier("us_account", "110000000 7730419"),
        Identifier("card", "4539148803436467"),
    ]
    with Client(urls[0], members[0]["api_token"]) as client:
        client.save_report(Report("pacs", flagged, "mule_account", datetime.now(UTC), level=2))
    directory = tmp_path_factory.mktemp("example")
    (directory / "token").write_text(members[2]["api_token"] + "\n")
    environment = os.environ | {"NILHAVEN_URL": urls[2], "NILHAVEN_TOKEN_FILE": "token"}

    def run_on_message(message):
        (directory / "message.xml").write_text(message)
        command = [*java_command, "Pacs008Check", "message.xml", datetime.now(UTC).isoformat()]
        return subprocess.run(
            command, cwd=directory, env=environment, capture_output=True, text=True, check=False
        )

    return run_on_message


def wait_for_results(run_example, message, results):
    """A loaded machine may refuse a query."""
    expected = [": ".join(pair) for pair in zip(PAYMENT_IDS, results, strict=True)]
    deadline = time.monotonic() + 40
    while (result := run_example(message)).stdout.splitlines() != expected:
        assert result.returncode == 0 and time.monotonic() < deadline, result.stdout + result.stderr


def test_the_example_gives_each_creditor_a_verdict(run_example):
    wait_for_results(run_example, MESSAGE, ["CLEAR", "SUSPICIOUS", "CLEAR"])


def test_the_example_reads_envelopes_and_proxies_and_clears_no_invalid_account(run_example):
    proxy = "<Prxy><Tp><Cd>TELE</Cd></Tp><Id>+44-2079460123</Id></Prxy>"
    message = MESSAGE.split("\n", 1)[1].replace("DE89", "DE88").replace("001.08", "001.12")
    message = message.replace("<Id><Othr><Id>48120937</Id></Othr></Id>", proxy)
    message = re.sub("(</?)", r"\1p:", message).replace("xmlns", "xmlns:p")
    invalid = "no verdict: the creditor's account is invalid or not supported"
    wait_for_results(
        run_example, f"<Envelope>{message}</Envelope>", [invalid, "SUSPICIOUS", "SUSPICIOUS"]
    )


def test_a_clear_proxy_does_not_clear_an_unsupported_account(run_example):
    account = "<Id><Othr><Id>48120937</Id></Othr></Id>"
    proxy = "<Prxy><Tp><Cd>TELE</Cd></Tp><Id>+44-2079460124</Id></Prxy>"
    message = MESSAGE.replace("USABA", "CACPA").replace(account, account + proxy)
    unsupported = "no verdict: the creditor's account is invalid or not supported"
    wait_for_results(run_example, message, ["CLEAR", "SUSPICIOUS", unsupported])


CONTACT = "<CtctDtls><PhneNb>+44-2079460789</PhneNb></CtctDtls>"
ACCOUNT = "<Id><Othr><Id>48120937</Id></Othr></Id>"
LEI = "<Id><OrgId><LEI>506700GE1G29325QX363</LEI></OrgId></Id>"
OTHER_IDS = (
    "<Othr><Id>123456789</Id><SchmeNm><Cd>DUNS</Cd></SchmeNm></Othr>"
    "<Othr><Id>506700GE1G29325QX363</Id><SchmeNm><Prtry>LEI</Prtry></SchmeNm></Othr>"
)
CLEARING_SYSTEM = "<ClrSysId><Cd>USABA</Cd></ClrSysId>"
PHONE_ID = "<Othr><Id>+44-2079460123</Id><SchmeNm><Cd>TELE</Cd></SchmeNm></Othr>"
CARD_ID = "<Othr><Id>4539148803436467</Id><SchmeNm><Prtry>PAN</Prtry></SchmeNm></Othr>"
BARE_LEI = "<Othr><Id>506700GE1G29325QX363</Id></Othr>"
BSB_ACCOUNT = "<Id><Othr><Id>48120937</Id><Issr>062000</Issr></Othr></Id>"


@pytest.mark.parametrize(
    ("replacements", "unchecked_element"),
    [
        ({CONTACT: LEI}, None),
        ({CONTACT: f"<Id><OrgId>{OTHER_IDS}</OrgId></Id>"}, None),
        ({CONTACT + "</Cdtr>": f"</Cdtr><UltmtCdtr>{LEI}</UltmtCdtr>"}, None),
        ({ACCOUNT: ACCOUNT + "<Prxy><Id>payee.17@okbank</Id></Prxy>"}, None),
        ({"USABA": "AUBSB", "021000021": "062000", "xsd:pacs": "xsd:sct:pacs"}, None),
        ({CLEARING_SYSTEM: "", "021000021": "110000000", "48120937": "7730419"}, None),
        ({"021000021": "110000000", "48120937": "1100000007730419"}, None),
        ({"48120937": "NL91ABNA0417164300"}, None),
        ({CONTACT: f"<Id><PrvtId>{PHONE_ID}</PrvtId></Id>"}, None),
        ({CONTACT: f"<Id><OrgId>{BARE_LEI}</OrgId></Id>"}, None),
        ({ACCOUNT: f"<Id>{CARD_ID}</Id>"}, None),
        ({ACCOUNT: BSB_ACCOUNT, "USABA": "AUBSB", "021000021": "062001"}, None),
        ({ACCOUNT: ACCOUNT + "<Prxy><Tp><Cd>NIDN</Cd></Tp><Id>17</Id></Prxy>"}, "proxy"),
        ({"+44-2079460789": "+44-442079460123"}, "Cdtr/CtctDtls/PhneNb"),
    ],
)
def test_the_example_clears_no_creditor_with_an_unchecked_identifier(
    run_example, replacements, unchecked_element
):
    message = MESSAGE
    for old, new in replacements.items():
        message = message.replace(old, new)
    unchecked = f"no verdict: the creditor's {unchecked_element} is invalid or not supported"
    expected = unchecked if unchecked_element else "SUSPICIOUS"
    wait_for_results(run_example, message, ["CLEAR", "SUSPICIOUS", expected])


def test_the_example_takes_no_indian_tax_id_for_a_card(run_example):
    tax_id = CARD_ID.replace("4539148803436467", "ABCPE1234F")
    for party_id, expected in [(tax_id, "CLEAR"), (CARD_ID, "SUSPICIOUS")]:
        message = MESSAGE.replace(CONTACT, f"<Id><PrvtId>{party_id}</PrvtId></Id>")
        wait_for_results(run_example, message, ["CLEAR", "SUSPICIOUS", expected])


def test_the_example_rejects_other_documents(run_example):
    for message, cause in [
        (MESSAGE.replace("pacs.008", "pacs.009"), "exactly one pacs.008"),
        (MESSAGE.replace("<Document", "<!DOCTYPE Document><Document"), "DOCTYPE"),
    ]:
        result = run_example(message)
        assert (result.returncode, result.stdout) == (1, "")
        assert cause in result.stderr
