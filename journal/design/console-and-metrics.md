# Console and metrics

## Who may see what

`/metrics` conventionally needs no token. On an aggregator, however, per-member series show who asks and
who is absent, and a member that knows who is absent knows the responder sets. The options:

| Option | Drawback |
|---|---|
| require the token | a member's Prometheus would hold a token that can also query and report |
| export nothing per member | no alert for an absent member |
| **omit series with a `member` label unless the token is sent** | totals stay public to whoever reaches the port |

The filter works on the rendered text, so it also covers any per-member series that is added later. A
wrong token gives 401 instead of the reduced output, which would silence an alert without any sign.
Verdicts are counted without their class, since a quiet node's counter would give away single answers.

## Memory when nobody scrapes

The Prometheus exporter buffers every histogram sample until a scrape. A timer folds the samples into
buckets every 5 s. Values that the node already has in its status are not recorded at all: each scrape
renders them through a temporary recorder, so a removed member's series disappear.

A counter that first appears with the value 1 is invisible to `increase()`. Every counter that an alert
uses is therefore registered at 0, and a test matches each selector of the rules and the dashboard against
the output of healthy nodes.

## Console data

Computing charts from `/metrics` in the browser would start each page empty, with percentiles as coarse
as the buckets. A member node instead keeps 120 one-second samples with 1 ms latency bins: at most 130 KB,
nothing when idle, and no timer. An aggregator's rate is the difference between two polls. Its query
counts first came from the audit log's 10 s flush, which would have drawn one spike every 10 s; they are
now read from the quota accounts.

The console is plain JavaScript modules with no build step, so that `cargo install` needs nothing else.
Text goes into the page only as text nodes, and the content security policy requires Trusted Types while
allowing no policy, so any later assignment to `innerHTML` throws. The token is sent as a header and not
as a cookie, so there is no cross-site request forgery to defend against.

## Console forms

A browser trial found three ways to get a wrong result: "Confirmed at" kept the page's load time, a slow response appeared
beside newer input, and losses had to be typed in minor units. None of the choices below was decided by speed.

| Problem | Rejected | Chosen |
|---|---|---|
| confirmation time | the time of each submission: a retry after a lost response becomes a 409 | the time of the first submission of that report ID |
| late response | discarding it: the user never learns whether a write happened | disable the form during the request |
| normalized values | a field in verdicts: it puts card numbers into callers' logs and lengthens the query path; normalizing in JavaScript: a second implementation | `POST /v1/normalizations` |
| major units | `Intl.NumberFormat`: its digits come from CLDR, which has 0 for IQD where ISO 4217 has 3 | the node serves the table that `import` uses |
| green "ready" in an outage | sending members the aggregators' count of reachable members: it tells every idle member when others go down | judge by the node's own latest queries, and show grey without any |

Wrong guess: that only the refusal text blamed members for an outage of aggregators. With two of three aggregators paused, the
third showed all six healthy members as absent, since members without a quorum stop offering to answer. An aggregator that is
not ready now shows only whether members are connected.

## OpenAPI

The document is built in code from the limits and enums that the server enforces. The first schemathesis
run found one defect: `Allow` on `/v1/reports/batch` also listed the methods of the report named `batch`.
It also followed 0 of 8 links, because random identifiers are hardly ever valid. A hook now makes about
half of the generated requests valid.
