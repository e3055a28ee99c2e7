//! The calls that record outcomes and read statistics.

use nilhaven_api::{
    Date, OutcomeBatchRequest, OutcomeBatchResponse, ReportOutcome, Statistics, StatisticsPage,
    StatisticsRestore,
};
use reqwest::Method;

use crate::request::Request;
use crate::{Client, ClientError};

impl Client {
    /// Records what queried payments have turned out to be, and returns the effect of each. Repeating the call is safe.
    pub async fn record_outcomes(
        &self,
        batch: &OutcomeBatchRequest,
    ) -> Result<Vec<ReportOutcome>, ClientError> {
        let request = Request::new(Method::POST, "v1/outcomes")
            .with_json(batch)
            .with_result_count(batch.outcomes.len());
        Ok(self.execute::<OutcomeBatchResponse>(request).await?.results)
    }

    /// Returns the statistics of the UTC days `from` to `to`; by default, of the last 30.
    pub async fn get_statistics(
        &self,
        from: Option<Date>,
        to: Option<Date>,
    ) -> Result<Statistics, ClientError> {
        let mut request = Request::new(Method::GET, "v1/statistics");
        for (name, date) in [("from", from), ("to", to)] {
            request
                .parameters
                .extend(date.map(|date| (name, date.to_string())));
        }
        self.execute(request).await
    }

    /// Returns the page of counts and outcomes that follows `after`, which is empty for the first.
    pub async fn back_up_statistics(&self, after: &str) -> Result<StatisticsPage, ClientError> {
        let request = Request::new(Method::GET, "v1/statistics-backup");
        self.execute(request.with_parameter("after", after)).await
    }

    /// Adds rows from [`Self::back_up_statistics`]. Of two versions of a row, the later one stays.
    /// Only other content under the same revision is a conflict.
    pub async fn restore_statistics(
        &self,
        restore: &StatisticsRestore,
    ) -> Result<Vec<ReportOutcome>, ClientError> {
        let request = Request::new(Method::POST, "v1/statistics-backup")
            .with_json(restore)
            .with_result_count(restore.rows.len());
        Ok(self.execute::<OutcomeBatchResponse>(request).await?.results)
    }
}
