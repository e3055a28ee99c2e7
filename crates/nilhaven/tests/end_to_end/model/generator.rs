//! Draws the arguments of writes from a seed and the model.

use std::collections::BTreeMap;

use jiff::{SignedDuration, Timestamp};
use rand::rngs::StdRng;
use rand::seq::{IndexedRandom, IteratorRandom};
use rand::{RngExt, SeedableRng};
use uuid::Uuid;

use super::kinds::WriteKind;
use super::state::Model;
use super::store::Store;
use super::tenants::Tenant;
use super::write::{Content, DEVICES, Decision, LevelChange, Outcome, Write};

const AGES_DAYS: [i64; 4] = [5, 5, 40, 400];
/// Each lies between two of [`AGES_DAYS`].
pub const MAX_AGES_DAYS: [Option<i64>; 3] = [None, Some(20), Some(100)];

/// Revisions rise across losses, like times, and an ID has one original content. So two histories
/// never have different contents under one ID and revision, and every restore must succeed.
pub struct Generator {
    pub rng: StdRng,
    started_at: Timestamp,
    last_number: u64,
    /// The sponsor, and then its tenants that are not deleted.
    pub tenants: Vec<Tenant>,
    /// The one of `tenants` for which writes are drawn.
    pub tenant: Tenant,
    originals: BTreeMap<Tenant, BTreeMap<String, Content>>,
    query_ids: [Uuid; 4],
}

impl Generator {
    pub fn new(seed: u64, tenants: Vec<Tenant>) -> Self {
        Self {
            rng: StdRng::seed_from_u64(seed),
            started_at: Timestamp::from_second(Timestamp::now().as_second()).unwrap(),
            last_number: 1,
            tenants,
            tenant: Tenant::Sponsor,
            originals: BTreeMap::new(),
            query_ids: std::array::from_fn(|_| Uuid::now_v7()),
        }
    }

    pub fn select_tenant(&mut self) {
        self.tenant = match self.tenants[..] {
            [only] => only,
            _ => *self.tenants.choose(&mut self.rng).unwrap(),
        };
    }

    /// Returns whose credentials `write` has.
    pub fn get_caller(&self, write: &Write) -> Tenant {
        match write.needs_sponsor() {
            true => Tenant::Sponsor,
            false => self.tenant,
        }
    }

    fn get_store<'a>(&self, model: &'a Model) -> &'a Store {
        model.stores.get_store(self.tenant)
    }

    fn get_originals(&self) -> BTreeMap<String, Content> {
        self.originals
            .get(&self.tenant)
            .cloned()
            .unwrap_or_default()
    }

    /// Returns a number above all earlier ones, for a name, an amount or a revision.
    pub fn take_number(&mut self) -> u64 {
        self.last_number += 1;
        self.last_number
    }

    pub fn create_name(&mut self, prefix: &str) -> String {
        format!("{prefix}-{}", self.take_number())
    }

    pub fn get_time(&self, offset_days: i64) -> Timestamp {
        self.started_at + SignedDuration::from_hours(24 * offset_days)
    }

    pub fn draw_content(&mut self) -> Content {
        let suspect_count = self.rng.random_range(1..=2);
        let mut suspects: Vec<_> = DEVICES.sample(&mut self.rng, 3).copied().collect();
        let victim = suspects.pop().filter(|_| self.rng.random_ratio(1, 4));
        suspects.truncate(suspect_count);
        suspects.sort_unstable();
        let age_days = *AGES_DAYS.choose(&mut self.rng).unwrap();
        let expiry_days = *([None, None, Some(300), Some(-2)].choose(&mut self.rng)).unwrap();
        Content {
            suspects,
            victim,
            confirmed_at: self.get_time(-age_days),
            expires_at: expiry_days.map(|days| self.get_time(days)),
            level: self.draw_level().filter(|_| self.rng.random_ratio(1, 4)),
            amount_minor: self.take_number(),
        }
    }

    fn draw_level(&mut self) -> Option<u8> {
        Some(self.rng.random_range(0..=4)).filter(|level| *level > 0)
    }

    /// Draws a report whose ID is new to the tenant. It is mostly one that another tenant uses.
    pub fn draw_new_report(&mut self) -> (String, Content) {
        let (own, all) = (self.get_originals(), self.originals.values());
        let foreign_id = all
            .flat_map(BTreeMap::keys)
            .find(|id| !own.contains_key(*id))
            .cloned();
        let foreign_id = foreign_id.filter(|_| self.rng.random_ratio(2, 3));
        let report_id = foreign_id.unwrap_or_else(|| self.create_name("case"));
        let content = self.draw_content();
        (self.originals.entry(self.tenant).or_default()).insert(report_id.clone(), content.clone());
        (report_id, content)
    }

    /// Draws a new report, the original save of a known one, or other content under a saved ID.
    fn draw_save(&mut self, model: &Model) -> (String, Content) {
        match self.get_originals().into_iter().choose(&mut self.rng) {
            Some((report_id, original)) if self.rng.random_ratio(2, 5) => {
                let is_saved = self.get_store(model).reports.contains_key(&report_id);
                match is_saved && self.rng.random_ratio(1, 3) {
                    true => (report_id, self.draw_content()),
                    false => (report_id, original),
                }
            }
            _ => self.draw_new_report(),
        }
    }

    fn draw_batch(&mut self, model: &Model) -> Vec<(String, Content)> {
        let reports: BTreeMap<_, _> = (0..4).map(|_| self.draw_save(model)).collect();
        reports.into_iter().collect()
    }

    /// Prefers a suspended report, then a saved one, to one that is retracted or lost.
    pub fn draw_report_id(&mut self, model: &Model) -> String {
        let store = self.get_store(model);
        let originals = self.get_originals();
        let preference = self.rng.random_range(0..8);
        let is_preferred = |id: &&String| match preference {
            0 => true,
            _ if !store.reports.contains_key(*id) => false,
            1..4 => !store.list_suspended_devices(id).is_empty(),
            _ => true,
        };
        let report_id = (originals.keys().filter(is_preferred)).choose(&mut self.rng);
        let report_id = report_id.or_else(|| originals.keys().choose(&mut self.rng));
        report_id
            .cloned()
            .unwrap_or_else(|| self.draw_new_report().0)
    }

    /// Draws a new revision, or sometimes the saved one.
    fn draw_revision(&mut self, saved_revision: Option<u64>) -> u64 {
        match saved_revision {
            Some(revision) if revision > 1 && self.rng.random_ratio(1, 5) => revision,
            _ => self.take_number(),
        }
    }

    fn draw_level_change(&mut self, model: &Model) -> LevelChange {
        let report_id = self.draw_report_id(model);
        let saved = self.get_store(model).reports.get(&report_id);
        LevelChange {
            revision: self.draw_revision(saved.map(|report| report.revision)),
            level: self.draw_level(),
            report_id,
        }
    }

    /// Mostly draws a dispute that `decision` changes.
    fn draw_decision(&mut self, model: &Model, decision: Decision) -> Option<Write> {
        let is_any_allowed = self.rng.random_ratio(1, 5);
        let (dispute_id, _) = (self.get_store(model).incoming_disputes.iter())
            .filter(|(_, dispute)| is_any_allowed || dispute.decision < Some(decision))
            .choose(&mut self.rng)?;
        Some(Write::Decide {
            dispute_id: dispute_id.clone(),
            decision,
        })
    }

    /// Returns `None` if the model has nothing to which `kind` applies.
    pub fn draw_write(&mut self, kind: WriteKind, model: &Model) -> Option<Write> {
        let store = self.get_store(model);
        Some(match kind {
            WriteKind::Save => {
                let (report_id, content) = self.draw_save(model);
                Write::Save(report_id, content)
            }
            WriteKind::SaveBatch => Write::SaveBatch(self.draw_batch(model)),
            WriteKind::StageBatch => Write::StageBatch(self.draw_batch(model)),
            WriteKind::Amend => {
                let report_id = self.draw_report_id(model);
                let (saved, mut content) = (store.reports.get(&report_id), self.draw_content());
                if let Some(saved) = saved.filter(|_| self.rng.random_ratio(1, 2)) {
                    content.suspects.clone_from(&saved.content.suspects);
                    content.victim = saved.content.victim;
                }
                Write::Amend {
                    revision: self.draw_revision(saved.map(|report| report.revision)),
                    report_id,
                    content,
                }
            }
            WriteKind::ChangeLevel => Write::ChangeLevel(self.draw_level_change(model)),
            WriteKind::ChangeLevels => {
                let mut changes =
                    vec![self.draw_level_change(model), self.draw_level_change(model)];
                changes.dedup_by(|left, right| left.report_id == right.report_id);
                Write::ChangeLevels(changes)
            }
            WriteKind::Retract => Write::Retract(self.draw_report_id(model)),
            WriteKind::RetractRevision => {
                let report_id = self.draw_report_id(model);
                let saved = (store.reports.get(&report_id)).map_or(1, |report| report.revision);
                let revisions = [saved, saved, (saved - 1).max(1), saved + 1];
                Write::RetractRevision(report_id, *revisions.choose(&mut self.rng)?)
            }
            WriteKind::Purge => Write::Purge,
            WriteKind::OpenDispute => Write::OpenDispute(self.create_name("own-dispute")),
            WriteKind::ReceiveDispute => {
                let is_flagged = |device: &&str| store.has_live_report(device, model.max_age_days);
                Write::ReceiveDispute {
                    device: (DEVICES.into_iter().filter(is_flagged)).choose(&mut self.rng)?,
                    dispute_id: self.create_name("dispute"),
                }
            }
            WriteKind::Suspend => self.draw_decision(model, Decision::Suspend)?,
            WriteKind::Uphold => self.draw_decision(model, Decision::Uphold)?,
            WriteKind::RetractDisputed => self.draw_decision(model, Decision::Retract)?,
            WriteKind::RecordOutcome => {
                let query_id = *self.query_ids.choose(&mut self.rng)?;
                let saved = store.outcomes.get(&query_id);
                let outcome = Outcome {
                    revision: self.draw_revision(saved.map(|outcome| outcome.revision)),
                    is_fraud: self.rng.random(),
                    amount_minor: self.take_number(),
                };
                Write::RecordOutcome(query_id, outcome)
            }
            WriteKind::CreateToken => Write::CreateToken(self.create_name("token")),
            WriteKind::RevokeToken => {
                let names = (model.get_sponsor().token_names.iter())
                    .filter(|name| model.is_token_valid(name));
                Write::RevokeToken(names.choose(&mut self.rng)?.clone())
            }
            WriteKind::GrantApproval => Write::GrantApproval(self.create_name("caller")),
            WriteKind::WithdrawApproval => {
                let caller = model
                    .get_sponsor()
                    .approved_callers
                    .iter()
                    .choose(&mut self.rng)?;
                Write::WithdrawApproval(caller.clone())
            }
            WriteKind::PruneAudit => Write::PruneAudit,
        })
    }
}
