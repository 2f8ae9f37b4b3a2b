# Commands exited 0 although their output was lost

**Found by** an independent model, testing the operator's tools.

**How it showed.** With the standard output on a full disk, `roster compare`, `network show` and `approve --dry-run` left an empty file, which reads as "no differences".

**Cause.** They ignored the errors of their writes.

**Fix.** The root command keeps the first error of any subcommand's standard output, and fails with it.

**First attempt.** Cobra's hooks did that, but none runs around `--help`, as a second model showed. The check now surrounds the whole execution.

**Cost.** A command that has taken effect can exit 1. Its message says that it has finished.

**Test.** `TestCommandFailsIfItsOutputCannotBeWritten`.
