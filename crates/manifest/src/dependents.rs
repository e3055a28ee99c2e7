//! The members that a sum omits with an absent one, so that sums of two versions do not isolate it.

use std::collections::{BTreeMap, BTreeSet};

use crate::{Manifest, MemberId};

impl Manifest {
    /// Lists the members that `querier`'s sums must omit while `absent` is missing, so that they lack
    /// whole units of `former`. None are needed if `cohort_size` is no lower and nobody is isolated.
    /// If a member of those units has left, the sums also lack the unit that a revert gives `absent`.
    pub fn list_former_dependents(
        &self,
        former: &Manifest,
        querier: MemberId,
        absent: MemberId,
    ) -> Vec<MemberId> {
        let mut units = [former, self].map(|version| version.get_grouping().list_units(querier));
        let Some(omitted) = units[1]
            .extract_if(.., |unit| unit.contains(&absent))
            .next()
        else {
            return Vec::new();
        };
        if self.cohort_size >= former.cohort_size && list_isolated(&units).is_empty() {
            return Vec::new();
        }
        units[0].retain(|unit| unit.iter().any(|member| omitted.contains(member)));
        let mut dependents = units[0].concat();
        if dependents.contains(&absent)
            && dependents.iter().any(|&id| self.get_member(id).is_none())
        {
            dependents.extend(self.list_restored_dependents(former, querier, absent));
        }
        dependents
    }

    /// Lists the unit that a revert to `former` gives `absent`, and the following ones up to the first
    /// with another member of `former`. A newcomer hides nobody, because it starts with level 0.
    fn list_restored_dependents(
        &self,
        former: &Manifest,
        querier: MemberId,
        absent: MemberId,
    ) -> Vec<MemberId> {
        let mut units = self.restore_grouping(former).list_units(querier);
        let own_index = units.iter().position(|unit| unit.contains(&absent));
        units.rotate_left(own_index.unwrap_or(0));
        let hides_absent = |&id: &MemberId| id != absent && former.is_counted(id);
        if let Some(last_index) = units.iter().position(|unit| unit.iter().any(hides_absent)) {
            units.truncate(last_index + 1);
        }
        units.concat()
    }
}

/// Lists the members whose level follows from the sums of the old and the new `units`, either before
/// or after the newcomers have levels above 0.
fn list_isolated(units: &[Vec<Vec<MemberId>>; 2]) -> BTreeSet<MemberId> {
    let mut graph = UnitGraph::new(units);
    let mut isolated = BTreeSet::from_iter(graph.list_bridges());
    let old_members = BTreeSet::from_iter(units[0].iter().flatten());
    for edges in &mut graph.edges {
        edges.retain(|(_, member)| old_members.contains(member));
    }
    isolated.extend(graph.list_bridges());
    isolated
}

/// Each unit is a vertex, and each member an edge from its old unit to its new one. Vertex 0 stands
/// for no unit at all. The units' sums span the graph's cuts, so a level follows
/// from them exactly if its edge is a cut by itself: a bridge.
struct UnitGraph {
    edges: Vec<Vec<(usize, MemberId)>>,
}

impl UnitGraph {
    fn new(units: &[Vec<Vec<MemberId>>; 2]) -> Self {
        let mut endpoints = BTreeMap::<MemberId, [usize; 2]>::new();
        let mut edges = vec![Vec::new()];
        for (side, units) in units.iter().enumerate() {
            for unit in units {
                for &member in unit {
                    endpoints.entry(member).or_default()[side] = edges.len();
                }
                edges.push(Vec::new());
            }
        }
        for (member, [old, new]) in endpoints {
            edges[old].push((new, member));
            edges[new].push((old, member));
        }
        Self { edges }
    }

    fn list_bridges(&self) -> Vec<MemberId> {
        let (mut depths, mut bridges) = (vec![None; self.edges.len()], Vec::new());
        for root in 0..self.edges.len() {
            if depths[root].is_none() {
                self.visit_vertex((root, None), 0, &mut depths, &mut bridges);
            }
        }
        bridges
    }

    /// Searches depth-first from `vertex`. Returns the least depth that its subtree reaches without `entry_edge`.
    fn visit_vertex(
        &self,
        (vertex, entry_edge): (usize, Option<MemberId>),
        depth: usize,
        depths: &mut [Option<usize>],
        bridges: &mut Vec<MemberId>,
    ) -> usize {
        depths[vertex] = Some(depth);
        let mut least_depth = depth;
        for &(next, edge) in &self.edges[vertex] {
            if Some(edge) != entry_edge {
                least_depth = least_depth.min(depths[next].unwrap_or_else(|| {
                    self.visit_vertex((next, Some(edge)), depth + 1, depths, bridges)
                }));
            }
        }
        bridges.extend(entry_edge.filter(|_| least_depth == depth));
        least_depth
    }
}
