# A backup that follows the member

**Problem.** With daily backups, the loss of a whole site loses up to a day of reports.

| source of the changes | finding |
|---|---|
| a [differential backup](differential-backups.md) in a loop | Each reads every report: 35 minutes at the largest member. |
| the newest reports | That list lacks amendments, retractions and decisions. |
| a ring of changed IDs in memory | It costs the import's limiting thread, and a restart empties it. |
| **the IDs in the Raft log, with their present records** | Chosen. It adds nothing to a write, and a log ID means the same on every node and nothing in another history. |

The log is purged beyond 128 MiB and by each compaction. The command then writes a differential backup, and continues from the position at which it started that.

| files | finding |
|---|---|
| one file that grows | It needs a second format, with torn tails, and nonces that must not repeat after a crash. |
| one backup for each second | 86,400 files a day, and a restore fetches a key for each. |
| **an ordinary backup that is replaced each second, until it has 1 MiB** | Chosen. Every file is complete and has a checksum, and a restore is the existing one over a list of files. |

No file is deleted, so a member that has lost data cannot take it out of the directory. A restore goes in the order of the files: an original revision after its amendment would be a conflict.

## Measurement

One run with 4 million identifiers in 2 million reports, without LTO, at a load average near 60 on 32 cores. The full backup took 35 s and 726 MB. Eight clients then saved 160 reports in 20 s.
The command was killed while they ran, and all three data directories were deleted. The restore took 46 s, and had all 160. An acknowledgement waited about 1 s for the standby tables there,
which hides the polling interval; by design up to about a second of reports can be lost.
