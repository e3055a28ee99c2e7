//! The rules for what one manifest version may change.

use crate::{Enrolment, MIN_ACTIVATED_MEMBERS, Manifest, MemberEntry, SuccessionError};

impl Manifest {
    /// Checks that this manifest or draft may follow `previous`. It verifies no signature.
    pub fn check_succession(&self, previous: &Manifest) -> Result<(), SuccessionError> {
        if previous.version.checked_add(1) != Some(self.version) {
            return Err(SuccessionError::VersionGap {
                previous: previous.version,
                found: self.version,
            });
        }
        if self.previous_hash != previous.hash() {
            return Err(SuccessionError::WrongPreviousHash(previous.version));
        }
        // Stored tokens depend on the key and on normalization. Quorums of different versions
        // intersect only while the aggregator count stays the same.
        let immutable_fields = [
            ("consortium", self.consortium == previous.consortium),
            (
                "the aggregator count",
                self.aggregators.len() == previous.aggregators.len(),
            ),
            (
                "the OPRF key",
                self.oprf.key_version == previous.oprf.key_version
                    && self.oprf.public_keys.group_key() == previous.oprf.public_keys.group_key(),
            ),
            (
                "normalization_version",
                self.normalization_version == previous.normalization_version,
            ),
            (
                "authenticates_sums, once true,",
                self.authenticates_sums || !previous.authenticates_sums,
            ),
        ];
        if let Some((field, _)) = immutable_fields.iter().find(|(_, is_equal)| !is_equal) {
            return Err(SuccessionError::ImmutableField(field));
        }
        if !self.routing.starts_with(&previous.routing) {
            return Err(SuccessionError::RoutingRewritten);
        }
        if self.next_member_id < previous.next_member_id {
            return Err(SuccessionError::MemberIdReused(crate::MemberId(
                self.next_member_id,
            )));
        }
        self.check_home_succession(previous)?;
        self.check_roster_succession(previous)?;
        for entry in &self.members {
            self.check_member_succession(entry, previous)?;
        }
        let found = self.list_activated(previous).len();
        let required = MIN_ACTIVATED_MEMBERS.max(self.cohort_size.into());
        if (1..required).contains(&found) {
            return Err(SuccessionError::TooFewActivated { found, required });
        }
        self.check_sealing_key_succession(previous)
    }

    /// Returns the index of the aggregator of `previous` that this version replaces.
    pub fn find_replaced_aggregator(&self, previous: &Manifest) -> Option<usize> {
        (self.aggregators.iter().zip(&previous.aggregators)).position(|(new, old)| {
            self.roster != previous.roster
                && new.keys.signing != old.keys.signing
                && new.keys.encryption != old.keys.encryption
        })
    }

    /// A newcomer recovers from t aggregators that have voted, so one roster replaces at most one.
    fn check_roster_succession(&self, previous: &Manifest) -> Result<(), SuccessionError> {
        let is_refreshed = self.oprf != previous.oprf;
        if previous.roster.checked_add(is_refreshed.into()) != Some(self.roster) {
            return Err(SuccessionError::WrongRoster {
                previous: previous.roster,
                found: self.roster,
            });
        }
        let replaced = self.find_replaced_aggregator(previous);
        for (index, (new, old)) in self
            .aggregators
            .iter()
            .zip(&previous.aggregators)
            .enumerate()
        {
            if Some(index) != replaced {
                check_enrolment_revision(
                    &new.to_enrolment(&self.consortium).statement,
                    &old.to_enrolment(&self.consortium).statement,
                )?;
            }
        }
        Ok(())
    }

    fn check_member_succession(
        &self,
        new: &MemberEntry,
        previous: &Manifest,
    ) -> Result<(), SuccessionError> {
        let old = previous.get_member(new.id);
        match old {
            Some(old) if new.is_staged && !old.is_staged => {
                return Err(SuccessionError::StagedAgain(new.name.clone()));
            }
            Some(old) => check_enrolment_revision(
                &new.to_enrolment(&self.consortium).statement,
                &old.to_enrolment(&self.consortium).statement,
            )?,
            // Decisions are keyed by member ID, so a reused ID would inherit another's answers.
            None if new.id.0 < previous.next_member_id => {
                return Err(SuccessionError::MemberIdReused(new.id));
            }
            None => {}
        }
        match &new.seeds {
            Some(seeds)
                if seeds.manifest_version != self.version
                    && old.is_none_or(|old| old.seeds != new.seeds) =>
            {
                Err(SuccessionError::StaleSecret {
                    subject: "set of mask seeds",
                    organization: new.name.clone(),
                    version: seeds.manifest_version,
                })
            }
            _ => Ok(()),
        }
    }

    fn check_sealing_key_succession(&self, previous: &Manifest) -> Result<(), SuccessionError> {
        let (Some(new), Some(old)) = (&self.sealing_key, &previous.sealing_key) else {
            return Ok(());
        };
        let previous_ids = previous.members.iter().map(|entry| entry.id);
        let has_same_members = self.members.iter().map(|entry| entry.id).eq(previous_ids);
        if !has_same_members && new.commitment == old.commitment {
            return Err(SuccessionError::SealingKeyNotRotated);
        }
        if new != old && new.manifest_version != self.version {
            let issuer = self.get_member(new.issuer);
            return Err(SuccessionError::StaleSecret {
                subject: "sealing key",
                organization: issuer.map_or_else(String::new, |entry| entry.name.clone()),
                version: new.manifest_version,
            });
        }
        Ok(())
    }
}

fn check_enrolment_revision(new: &Enrolment, old: &Enrolment) -> Result<(), SuccessionError> {
    if new.name != old.name || new.keys != old.keys {
        return Err(SuccessionError::IdentityChanged(old.name.clone()));
    }
    if new != old && new.serial <= old.serial {
        return Err(SuccessionError::StaleEnrolment(old.name.clone()));
    }
    Ok(())
}
