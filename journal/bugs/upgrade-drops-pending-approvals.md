# An upgrade dropped pending approvals if the file in use was 16 approvals old

Found by a model, reading the import of v0.2.0's approvals.

**How it showed.** A collector of v0.2.0 had approved 16 or more files since the one in use, while another collector had approved none of them. That release counted the last 8. After the upgrade only the last one counted.

**Cause.** The log imports the last 16 files, which bounds the reading at each load. The first start took a file in use that the log lacks for an approval that this node has missed, and retired what might precede it.

**Fix.** That start reads the older files once. If one of them is the file in use, the whole log follows it. The older files have no other effect, as in both releases. A backup before that start holds them too, which an independent model found missing.

**Limit.** v0.2.0 deleted a followed roster after 8 later approvals. If that is the one in use, nothing orders it, and only it and the latest approval count. The maintainers' later signature supersedes the others.

**Cost.** None.

**Test.** `TestUpgradeKeepsPendingApprovalsOfAFileInUseThatIsNotImported`.
