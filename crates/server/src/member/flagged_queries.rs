//! Merges the flagged queries of all of the member's nodes.

use std::collections::BTreeMap;

use nilhaven_api::FlaggedQueryPage;
use nilhaven_api::limits::MAX_PAGE_FLAGGED_QUERIES;
use nilhaven_http::MemberBackend;
use nilhaven_store::TraceRequest;
use uuid::Uuid;

use super::node::Node;

impl Node {
    /// Returns this node's part of a page. One more query than `limit` shows whether another page follows.
    pub fn list_local_flagged_queries(&self, after: Option<Uuid>, limit: u16) -> FlaggedQueryPage {
        let limit = MAX_PAGE_FLAGGED_QUERIES.min(limit.into());
        let unix_ms = self.get_unix_ms();
        FlaggedQueryPage {
            queries: self.flagged_log.list_queries(after, limit + 1, unix_ms),
            missing_until: self.flagged_log.find_missing_until(unix_ms),
            ..FlaggedQueryPage::default()
        }
    }

    /// Asks every node of the member, this one included.
    pub async fn gather_flagged_queries(
        &self,
        after: Option<Uuid>,
        limit: usize,
    ) -> FlaggedQueryPage {
        let request = TraceRequest::FlaggedQueries {
            after: after.map(Uuid::into_bytes),
            limit: limit as u16,
        };
        let (mut page, mut queries) = (FlaggedQueryPage::default(), BTreeMap::new());
        for (number, reply) in self.store.fetch_query_traces(request).await {
            match reply.and_then(|json| serde_json::from_slice::<FlaggedQueryPage>(&json).ok()) {
                Some(reply) => {
                    page.missing_until = page.missing_until.max(reply.missing_until);
                    queries.extend(
                        reply
                            .queries
                            .into_iter()
                            .map(|query| (query.query_id, query)),
                    );
                }
                None => page.unreachable_nodes.push(self.get_sibling_name(number)),
            }
        }
        let has_more = queries.len() > limit;
        page.queries = queries.into_values().rev().take(limit).collect();
        page.next_after = (page.queries.last().filter(|_| has_more)).map(|last| last.query_id);
        page
    }
}
