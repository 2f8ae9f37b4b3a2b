# Migrate once, outside the roles

## Problem

The roles read the formats of earlier releases at every load: the keeper imported `parts/`, the daemon looked for the keys of v0.2.0, and the approvals had three formats. No file said which release had written a state directory, so an earlier binary could misread a later one's.

## Options

| Option | Outcome |
|---|---|
| Keep each import in its role | Every role knows every format, and the simulation runs code that it never exercises. |
| A `migrate` command | One more upgrade step for 3,000 operators, and a restore needs it too. |
| A version file, and steps that run at a start and in `restore` | Chosen. |

## Decisions

- A missing version means 0, also in an empty directory. Each step is therefore idempotent. That also covers a crash between steps, and the loss of `state/` beside migrated files.
- The part logs move, and the shares are converted, in a separate call. A keeper may have to wait for the volume of its keys, and must answer `status` meanwhile.
- A share is copied through a memory mapping, gets its new trailer, and replaces its file as in a refresh. Rewriting it in place would lose it to a torn write. The conversion takes about 70 lines more than reading both formats did.
- A share of v0.2.0 keeps its own derivation in `keyshare`, because its public key is in a signed descriptor.
- `migrate` reads the number of daemons that a relay had learned, but cannot convert it: only the operator knows their names.
- The guards for descriptors of format 1 stay in the roles. A signed descriptor cannot be rewritten, and peers send them too.

## Check on real processes

Each release's binary ran a tally, two keepers and six relays, one of them with a daemon, in rounds of 8 s. Each ran once on single nodes, and once with the tally and one keeper on three; v0.1.0 has no replication, and grew after the upgrade. Nodes were upgraded one at a time by the changelog's steps.

In all six cases every node served the earlier results byte for byte, `verify` accepted them, and later totals were exact. That also held after all collectors and a relay were restored, from backups of the new binary and then of the old one.
The running round had no result, nor had the next if it began during the upgrade. With rounds of 20 s, a round that v0.2.0 or v0.3.0 had described was published with the converted shares, without a revision.
