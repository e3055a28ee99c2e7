"""A report in one spelling of an identifier flags its other spellings at another member."""

import pytest
from cluster import wait_until

SPELLINGS = [
    (("cpf", "529.982.247-25"), ("pix", "52998224725")),
    (("pix", "11.222.333/0001-81"), ("cnpj", "11222333000181")),
    (("lei", "506700ge1g29325qx363"), ("lei", "5067 00GE 1G29 325Q X363")),
    (("upi", "Payee.17@OKBank"), ("upi", "payee.17@okbank")),
    (
        ("pix", "6B1D40E211AA4C3E9F010123456789AB"),
        ("pix", "6b1d40e2-11aa-4c3e-9f01-0123456789ab"),
    ),
    (("in_account", "ABCD0001234/0012345678901"), ("upi", "12345678901@abcd0001234.ifsc.npci")),
    (("br_account", "00000000 123-4 12.345-X"), ("br_account", "00000000/0123/0000123450")),
    (("au_account", "062-000 1234 5678"), ("au_account", "062000 012345678")),
]


@pytest.mark.parametrize(("reported", "queried"), SPELLINGS)
def test_another_spelling_is_flagged(cluster, reported, queried):
    def get_flag_count():
        body = {"identifiers": [{"type": queried[0], "value": queried[1]}]}
        answer = cluster.members[1][0].send_request("POST", "/v1/verdicts", body).json()
        return answer["identifiers"][0]["flagged_by"] if "identifiers" in answer else None

    wait_until(lambda: get_flag_count() == 0)
    report = {
        "report_id": "-".join(reported).replace(" ", "").replace("/", "").replace("@", ""),
        "identifiers": [{"type": reported[0], "value": reported[1]}],
        "category": "mule_account",
        "confirmed_at": "2026-01-01T00:00:00Z",
    }
    response = cluster.members[0][0].send_request("POST", "/v1/reports", report)
    assert response.status_code == 201, response.text
    wait_until(lambda: get_flag_count() == 1)
