# A network file whose accents an editor had decomposed was another network

Found by a model that saved the sample files again in the forms that editors and spreadsheets produce. It was the only variant that was misread without a message.

**How it showed.** `network show` and `network install` accepted the file with another digest, or refused its endorsements as those of an unknown collector.

**Cause.** Digests cover the bytes of names. Only the commands that create a name required composed accents.

**Fix.** A file with accents, all composed, starts with a comment that says so, and its reader composes them again.

**Failed attempts.** Composing or refusing every file would lock new nodes out of a network that v0.2.0 has created with a decomposed name.

**Cost.** None. A file of an earlier release gets the comment from `network install` or `network export`.

**Test.** `TestNetworkFileKeepsItsDigestWhenAnEditorDecomposesAccents`.
