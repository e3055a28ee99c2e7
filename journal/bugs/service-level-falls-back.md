# A scoring service's level fell back to a provisional or an earlier one

**Found by** the independent testers of the clients, of the store and of the store's leads, all models.

| symptom | cause | fix | test |
|---|---|---|---|
| A switch to a service lowered an identifier on which it failed from 4 to 1. | A failure finished the sweep's job, and left no level. | During a switch, a failure or a change of the reports stores the previous scorer's level. | `switch_to_a_service_keeps_the_level_of_each_identifier_that_it_has_not_scored` |
| A report that got its own level and then `null` had level 1 while the service was down. | The level was cleared with the last report that the scorer reads. | It stays as long as the index entry. | `report_whose_own_level_ends_has_the_last_level_of_the_service` |
| A higher maximum age revived reports with the default level. Found by reading the code. | The level was lost with the index entry. | A row keeps the levels of a report that expires by its age. | `report_that_a_higher_maximum_revives_has_the_last_level_of_the_scoring_service` |
| The victim in 1,000 reports was never scored as a suspect. | Those reports counted against the item's limit. | Only flagging reports count. | `suspect_is_scored_although_it_is_the_victim_in_many_earlier_reports` |
| An amendment or a restore changed a UDID's form, which the service did not know. | Both normalized it again. | Both keep the saved form, and add the canonical one, as an upgrade does. | `report_with_several_forms_counts_once_and_keeps_its_form_until_its_retraction` |
| During a rescoring, verdicts returned to the replaced level for 0.9 s after the leader had failed. | The cover had the new level. Lookups were declined for pending levels only after a new generation. | They are declined after any new term, until the activation. | `level_that_is_pending_since_an_earlier_term_is_overdue` |

**Cost.** One small row for each aged report with a level above 1; backups do not have it. Such a UDID takes two evaluations in an amendment, and an amendment with a device reads the saved report first. After a change of leader with pending levels, the holders answer until those are activated.

In seven rescorings of 200,000 identifiers under faults, no live verdict returned to a replaced level. After the leader was cut off, a covered one did so for 0.5 s, which is within the 5 s of a write. Its cause is not known.

Answers in log entries of 0.6.0 keep their old effect, so that replicas that upgrade at different positions agree.
