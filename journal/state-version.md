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
- The part logs move in a separate call. A keeper may have to wait for the volume of its keys, and must answer `status` meanwhile.
- The guards for descriptors of format 1 stay in the roles. A signed descriptor cannot be rewritten, and peers send them too.
