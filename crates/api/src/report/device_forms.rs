//! Keeps the form in which an earlier release saved a device, by which a scoring service may find its case.

use nilhaven_identifier::{IdentifierType, NormalizedIdentifier, Rules};

use super::{ReportRequest, ValidReport};

impl ReportRequest {
    /// Returns the devices in the forms that a store has, if this request is an export.
    pub fn list_exported_devices(&self) -> Vec<NormalizedIdentifier> {
        let devices = (self.identifiers.iter())
            .filter(|identifier| identifier.identifier_type == IdentifierType::Device)
            .filter_map(|device| {
                Rules::Version1
                    .normalize(IdentifierType::Device, &device.value, None)
                    .ok()
            });
        devices.collect()
    }
}

impl ValidReport {
    /// Replaces each flagged device, which is in its canonical form, with its first form in `saved`.
    pub fn keep_device_forms(&mut self, saved: &[NormalizedIdentifier]) {
        let forms = Vec::from_iter(saved.iter().map(|form| (form, form.resolve_device_form())));
        for identifier in &mut self.identifiers {
            let first = (forms.iter())
                .find(|(form, canonical)| canonical.as_ref().unwrap_or(*form) == identifier);
            if let Some(&(form, Some(_))) = first {
                identifier.clone_from(form);
            }
        }
    }

    /// Appends the canonical form of each flagged device that has another, because queries use it.
    pub fn add_canonical_forms(&mut self) {
        let forms = (self.identifiers.iter()).filter_map(NormalizedIdentifier::resolve_device_form);
        self.identifiers.extend(Vec::from_iter(forms));
    }
}
