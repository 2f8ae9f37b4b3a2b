package simulation

import (
	"cmp"
	"slices"
	"time"

	"github.com/kalvane/kalcount/internal/approval"
	"github.com/kalvane/kalcount/internal/codec"
	"github.com/kalvane/kalcount/internal/control"
)

// signingDelay separates a roster's date from its publication. It exceeds every clock's error.
const signingDelay = 3 * maxClockSkew

// publishRosters is the maintainers' procedure. Every collector follows their latest roster.
func (o *operator) publishRosters() {
	for ; o.now < o.faultHorizon; o.Sleep(o.drawDuration(time.Second, 2*o.schedule.RoundDuration)) {
		file := o.addRoster()
		file.signedAt = firstStart.Add(o.now - signingDelay).UnixNano()
		o.writeLog("maintainers", "publish %.6s", file.digest)
		for _, c := range o.collectors {
			o.approvals[decisionKey{c, file.digest}] = &approvalRecord{beganAt: o.now, withdrawnAt: never, isConfirmed: !o.hasLostDisk[c]}
		}
	}
}

// followRoster stands for follow.ApproveSigned, which needs a directory. It omits the signature and the limits of change.
func (o *operators) followRoster(n *control.Replicator) error {
	file := o.files[len(o.files)-1]
	rosters, _ := n.LoadApprovals(approval.Roster) // hostFiles returns no error.
	if !mayFollow(rosters, file) {
		return nil
	}
	base := n.FetchVersion(approval.Roster)
	if rosters, _ = n.LoadApprovals(approval.Roster); !mayFollow(rosters, file) {
		return nil
	}
	latest := rosters.Log.FindLatest()
	rosters.Append(approval.Entry{Digest: file.digest, Baseline: cmp.Or(latest.Baseline, latest.Digest), Time: file.signedAt}, base)
	o.statistics["rosters followed"]++
	return n.SaveApprovals(approval.Roster, rosters, map[codec.Digest][]byte{file.digest: file.text})
}

func mayFollow(rosters control.Approvals, file *approvedFile) bool {
	return file.signedAt > 0 && rosters.Log.MayFollow(file.signedAt) && !rosters.AwaitsCommand()
}

// checkSignedRosterIsUsed requires that rounds use the latest signed roster, unless a person has approved one since its date.
func (o *operators) checkSignedRosterIsUsed() {
	file := o.files[len(o.files)-1]
	isLatest := file.signedAt > firstStart.Add(o.lastRosterCommandAt+maxClockSkew).UnixNano()
	if isLatest && !slices.Contains(o.listFilesInUse(), file) {
		o.reportViolation("liveness", "no round uses the signed roster %.6s", file.digest)
	}
}
