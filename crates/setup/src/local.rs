//! All organizations of a consortium in one directory, for local clusters.
//!
//! It runs the same steps as separate organizations, one after another. Whoever can read the
//! directory holds every key, so it is suitable for synthetic data only.

use std::{
    fs,
    path::{Path, PathBuf},
};

use nilhaven_config::{ApiToken, ConfigError, MANIFEST_DIRECTORY_NAME, ManifestDirectory};
use nilhaven_crypto::oprf::KeyShare;
use nilhaven_manifest::{Declaration, ManifestError, NodeId, Role, SignedManifest, Terms};
use rayon::prelude::*;
use serde::{Deserialize, Serialize};

use crate::{
    Exchange, ManifestChanges, Organization, Profile, SetupError, ceremony, proposal::Proposal,
};

const CONSORTIUM_NAME: &str = "local";
/// What every member declares, so that no benchmark exhausts an OPRF budget.
const DECLARED_VOLUME: u64 = 1_000_000_000_000;

/// What a founding member declares about its queries.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct MemberTraffic {
    /// Its rate in proportion to the other members'; about 1 on average.
    pub relative_volume: f64,
    /// See [`Declaration::region`].
    pub region: Option<String>,
}

impl Default for MemberTraffic {
    fn default() -> Self {
        Self {
            relative_volume: 1.0,
            region: None,
        }
    }
}

/// What decides the founding members' home committees.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct HomeTerms {
    /// That of the first members. The others have the default.
    pub member_traffic: Vec<MemberTraffic>,
    /// See [`ManifestChanges::committee_regions`].
    pub committee_regions: Vec<(u8, String)>,
    /// See [`ManifestChanges::skips_homes`].
    pub skips_homes: bool,
}

/// A directory with `exchange/` and one `organizations/NAME/` per organization.
#[derive(Clone, Debug)]
pub struct LocalConsortium {
    directory: PathBuf,
    latest: SignedManifest,
}

fn get_organization_path(directory: &Path, name: &str) -> PathBuf {
    directory.join("organizations").join(name)
}

fn get_exchange(directory: &Path) -> Exchange {
    Exchange::new(directory.join("exchange"))
}

fn enrol_organization(
    directory: &Path,
    name: &str,
    role: Role,
    addresses: &[String],
    traffic: &MemberTraffic,
) -> Result<Organization, SetupError> {
    let volume = (role == Role::Member).then_some(DECLARED_VOLUME);
    let profile = Profile {
        consortium: CONSORTIUM_NAME.to_owned(),
        name: name.to_owned(),
        role,
        addresses: addresses.to_vec(),
        declaration: Declaration {
            shares_details: role == Role::Member,
            identifiers_per_day: volume
                .map(|volume| (volume as f64 * traffic.relative_volume) as u64),
            region: traffic.region.clone(),
            import_identifiers: volume,
            ..Declaration::default()
        },
    };
    let organization = Organization::create(&get_organization_path(directory, name), profile)?;
    organization.publish_enrolment(&get_exchange(directory))?;
    Ok(organization)
}

impl LocalConsortium {
    /// Creates members `m00`, `m01`, ... and aggregators `a0`, `a1`, ..., runs the ceremony and
    /// signs the genesis manifest. `aggregator_addresses[i]` has one address per committee.
    pub fn create(
        directory: &Path,
        member_count: u16,
        aggregator_addresses: &[Vec<String>],
        terms: Terms,
        home_terms: &HomeTerms,
    ) -> Result<Self, SetupError> {
        let exchange = get_exchange(directory);
        let aggregators = (aggregator_addresses.par_iter().enumerate())
            .map(|(index, addresses)| {
                enrol_organization(
                    directory,
                    &format!("a{index}"),
                    Role::Aggregator,
                    addresses,
                    &MemberTraffic::default(),
                )
            })
            .collect::<Result<Vec<_>, _>>()?;
        (aggregators.par_iter())
            .try_for_each(|each| ceremony::run_round1(each, &exchange).map(drop))?;
        (aggregators.par_iter()).try_for_each(|each| ceremony::run_round2(each, &exchange))?;
        (aggregators.par_iter())
            .try_for_each(|each| ceremony::finish_ceremony(each, &exchange).map(drop))?;
        let changes = ManifestChanges {
            add_members: (0..member_count)
                .map(|index| format!("m{index:02}"))
                .collect(),
            committee_regions: home_terms.committee_regions.clone(),
            skips_homes: home_terms.skips_homes,
            ..terms.into()
        };
        (changes
            .add_members
            .par_iter()
            .zip(&home_terms.member_traffic))
        .try_for_each(|(name, traffic)| {
            enrol_organization(directory, name, Role::Member, &[], traffic).map(drop)
        })?;
        let latest = sign_next_version(directory, &changes)?;
        Ok(Self {
            directory: directory.to_owned(),
            latest,
        })
    }

    /// Opens a directory that [`Self::create`] wrote.
    pub fn open(directory: &Path) -> Result<Self, SetupError> {
        let latest = get_exchange(directory).open_manifests()?.load_latest()?;
        Ok(Self {
            directory: directory.to_owned(),
            latest,
        })
    }

    /// Returns the latest signed manifest.
    pub fn get_manifest(&self) -> &SignedManifest {
        &self.latest
    }

    /// Returns the exchange.
    pub fn get_exchange(&self) -> Exchange {
        get_exchange(&self.directory)
    }

    /// Returns the directory of the organization `name`.
    pub fn get_organization_path(&self, name: &str) -> PathBuf {
        get_organization_path(&self.directory, name)
    }

    /// Opens the organization `name`.
    pub fn open_organization(&self, name: &str) -> Result<Organization, SetupError> {
        Organization::open(&self.get_organization_path(name))
    }

    /// Reads every aggregator's OPRF key share.
    pub fn load_key_shares(&self) -> Result<Vec<KeyShare>, SetupError> {
        let aggregators = self.latest.manifest().aggregators.iter();
        aggregators
            .map(|entry| self.open_organization(&entry.name)?.read_key_share())
            .collect()
    }

    /// Reads the API token of the organization that runs `node`.
    pub fn get_api_token(&self, node: NodeId) -> Result<ApiToken, SetupError> {
        self.open_operator(node)?.0.read_api_token()
    }

    /// Writes the keys and manifests of `node` into `node_directory`, which must be on the same
    /// file system. A repeated call issues a new certificate and adds the newer manifests.
    pub fn provision_node(&self, node: NodeId, node_directory: &Path) -> Result<(), SetupError> {
        let (organization, number) = self.open_operator(node)?;
        organization.write_node_keys(self.latest.manifest(), number, node_directory)?;
        let directory = node_directory.join(MANIFEST_DIRECTORY_NAME);
        let manifests = ManifestDirectory::open(&directory)?;
        link_manifests(&self.get_exchange(), &manifests, &self.latest)?;
        if self.latest.manifest().version > 1 {
            organization.approve_accepted_version(&directory)?;
        }
        Ok(())
    }

    /// Signs the next manifest version and returns it; no node is told. Members in
    /// `changes.add_members` are created, and the enrolments in `changes.update_enrolments` are
    /// published from their organizations' directories. Every exposed member consents.
    pub fn sign_successor(
        &mut self,
        changes: &ManifestChanges,
    ) -> Result<SignedManifest, SetupError> {
        for name in &changes.update_enrolments {
            self.open_organization(name)?
                .publish_enrolment(&self.get_exchange())?;
        }
        self.latest = sign_next_version(&self.directory, changes)?;
        Ok(self.latest.clone())
    }

    /// Returns the organization that runs `node`, and the node's number in it.
    fn open_operator(&self, node: NodeId) -> Result<(Organization, u8), SetupError> {
        let manifest = self.latest.manifest();
        let (name, number) = match node {
            NodeId::Member { member, node } => (
                &manifest
                    .get_member(member)
                    .ok_or(ManifestError::UnknownMember(member))?
                    .name,
                node,
            ),
            NodeId::Aggregator {
                aggregator,
                committee,
            } => {
                let entry = manifest.aggregators.get(usize::from(aggregator));
                (
                    &entry
                        .ok_or(ManifestError::UnknownAggregator(aggregator))?
                        .name,
                    committee,
                )
            }
        };
        Ok((self.open_organization(name)?, number))
    }
}

fn sign_next_version(
    directory: &Path,
    changes: &ManifestChanges,
) -> Result<SignedManifest, SetupError> {
    let exchange = get_exchange(directory);
    let open_organization =
        |name: &str| Organization::open(&get_organization_path(directory, name));
    (changes.add_members.par_iter())
        .filter(|name| !get_organization_path(directory, name).exists())
        .try_for_each(|name| {
            enrol_organization(
                directory,
                name,
                Role::Member,
                &[],
                &MemberTraffic::default(),
            )
            .map(drop)
        })?;

    let proposal = Proposal::create(&exchange, changes, true)?;
    let draft = proposal.get_draft();
    let members = (draft.members.par_iter())
        .map(|entry| open_organization(&entry.name))
        .collect::<Result<Vec<_>, _>>()?;
    // The first member runs alone, so that only one sealing key is generated.
    proposal.contribute_secrets(&members[0])?;
    members[1..]
        .par_iter()
        .try_for_each(|member| proposal.contribute_secrets(member).map(drop))?;
    for entry in proposal.list_consenters(draft)? {
        proposal.accept_exposure(&open_organization(&entry.name)?)?;
    }
    let hash = proposal.assemble_manifest()?.hash();
    let aggregators = (draft.aggregators.iter())
        .map(|entry| open_organization(&entry.name))
        .collect::<Result<Vec<_>, _>>()?;
    aggregators
        .par_iter()
        .try_for_each(|each| proposal.sign_manifest(each, hash, None))?;
    let signed = proposal.finalize_manifest()?;
    for organization in members.iter().chain(&aggregators) {
        link_manifests(&exchange, &organization.open_manifests()?, &signed)?;
    }
    Ok(signed)
}

/// Hard-links the chain up to `latest` into `destination`. Manifest files are immutable, and 1,000
/// copies for a cluster of 200 members would take over a gigabyte.
fn link_manifests(
    exchange: &Exchange,
    destination: &ManifestDirectory,
    latest: &SignedManifest,
) -> Result<(), SetupError> {
    let source = exchange.open_manifests()?;
    for version in destination.find_latest_version()? + 1..=latest.manifest().version {
        let path = destination.get_file_path(version);
        fs::hard_link(source.get_file_path(version), &path)
            .map_err(ConfigError::wrap_io("link", &path))?;
    }
    Ok(())
}
