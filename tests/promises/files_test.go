package promises

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/kalvane/kalcount/tests/harness"
	"github.com/kalvane/kalcount/tests/promises/record"
)

// The versions of the measurement and the roster.
const (
	withoutBridges = iota
	withBridges
	withOtherBridges
	// neverApproved lacks one collector's approval, or exceeds the limits of followed rosters.
	neverApproved
)

const (
	// breakdownRelayCount includes the relay that each roster omits.
	breakdownRelayCount = 13
	commandTimeout      = 3 * roundSeconds * time.Second
	pollSeconds         = 1
	maintainersKeyName  = "maintainers.key"
	signedRosterName    = "signed-roster.csv"
)

// rosters is indexed by version. A total of five or six bridges needs four, and five other relays, because those count the same events.
var rosters = []record.Roster{newRoster(9), newRoster(8, 1, 2, 3, 4, 5), newRoster(5, 1, 2, 3, 4, 8, 9), newRoster(4, 0, 1, 2, 3, 6, 7, 8, 9)}

// listRosters returns the scenario's rosters by version. max_colluding_fraction lets a followed roster add only one bridge.
// The last one adds no other, so that only the configured limits stop it, and only if they count from the person's approval.
func (s scenario) listRosters() []record.Roster {
	versions := slices.Clone(rosters)
	if s.change == followedRosters {
		versions[withOtherBridges] = newRoster(5, 1, 2, 3, 4, 8)
		versions[neverApproved] = newRoster(4, 1, 2, 3, 8)
	}
	return versions
}

func newRoster(unlistedIndex int, bridgeIndexes ...int) record.Roster {
	roster := record.Roster{Unlisted: record.FormatRelayName(unlistedIndex)}
	for _, index := range bridgeIndexes {
		roster.Bridges = append(roster.Bridges, record.FormatRelayName(index))
	}
	return roster
}

func (r *run) getPath(name string) string { return filepath.Join(r.network.Directory, name) }

func (r *run) getVersionFile(kind record.FileKind, version int) string {
	return r.getPath(fmt.Sprint(kind, "-", version, map[record.FileKind]string{record.MeasurementFile: ".toml", record.RosterFile: ".csv"}[kind]))
}

// writeVersions derives every version from the files of `kalcount-testnet init`, and replaces those with the scenario's first.
func (r *run) writeVersions() {
	measurement, measurementError := os.ReadFile(r.getPath("measurement.toml"))
	listing, rosterError := os.ReadFile(r.getPath("roster.csv"))
	requireNoError(r.t, errors.Join(measurementError, rosterError))
	for version, roster := range r.scenario.listRosters() {
		texts := map[record.FileKind]string{
			record.MeasurementFile: string(measurement) + record.FormatBreakdowns(len(r.sources), version, r.scenario.scaleSeconds(roundSeconds)),
		}
		for line := range strings.Lines(string(listing)) {
			name, _, _ := strings.Cut(line, ",")
			if slices.Contains(roster.Bridges, name) {
				line = strings.Replace(line, "guard exit", "guard exit "+record.BridgeRole, 1)
			}
			if name != roster.Unlisted {
				texts[record.RosterFile] += line
			}
		}
		for kind, text := range texts {
			path := r.getVersionFile(kind, version)
			requireNoError(r.t, harness.ReplaceFile(path, []byte(text)))
			if version == r.scenario.firstVersion {
				requireNoError(r.t, harness.ReplaceFile(r.getPath(string(kind)+filepath.Ext(path)), []byte(text)))
				r.recordApprovals(kind, version, time.Now(), time.Now(), collectorNames...)
			}
		}
	}
}

func (r *run) recordApprovals(kind record.FileKind, version int, begin, end time.Time, collectors ...string) {
	for _, collector := range collectors {
		r.writer.Append(record.Record{Approvals: []record.Approval{{Collector: collector, Kind: kind, Version: version, Begin: begin, End: end}}})
	}
}

func (r *run) sleepUntil(offsetSeconds float64) {
	time.Sleep(time.Until(r.setup.FirstRound.Add(r.scenario.scaleSeconds(offsetSeconds))))
}

// repeatAtAnyNode runs a command at random running nodes of a collector until it succeeds, and returns that node and the output.
func repeatAtAnyNode(nodes []*harness.Node, timeout time.Duration, arguments ...string) (node *harness.Node, output string, err error) {
	for deadline := time.Now().Add(timeout); ; time.Sleep(time.Second / 2) {
		if node = nodes[rand.IntN(len(nodes))]; node.GetProcessID() == 0 {
			err = fmt.Errorf("%s is not running", node.Name)
		} else {
			output, err = node.RunCommand(slices.Clone(arguments)...)
		}
		if err == nil || time.Now().After(deadline) {
			return node, output, err
		}
	}
}

// runApprove repeats `kalcount approve` at each of collectors in turn.
func (r *run) runApprove(kind record.FileKind, version int, collectors ...string) error {
	for _, collector := range collectors {
		if _, _, err := repeatAtAnyNode(r.network.FindNode(collector).Siblings, commandTimeout, "approve", r.getVersionFile(kind, version)); err != nil {
			return err
		}
	}
	return nil
}

func shuffleCollectors() []string {
	collectors := slices.Clone(collectorNames)
	rand.Shuffle(len(collectors), func(a, b int) { collectors[a], collectors[b] = collectors[b], collectors[a] })
	return collectors
}

// approveEverywhere pauses between the collectors, so that rounds are described while only some have approved.
func (r *run) approveEverywhere(kind record.FileKind, version int) error {
	for _, collector := range shuffleCollectors() {
		begin := time.Now()
		if err := r.runApprove(kind, version, collector); err != nil {
			return err
		}
		r.recordApprovals(kind, version, begin, time.Now(), collector)
		time.Sleep(rand.N(2 * time.Second))
	}
	return nil
}

// approveAfterWithdrawal has one collector approve and withdraw the version neverApproved, and then the others approve it.
func (r *run) approveAfterWithdrawal(kind record.FileKind) error {
	collectors := shuffleCollectors()
	if err := errors.Join(r.runApprove(kind, neverApproved, collectors[0]), r.runApprove(kind, withOtherBridges, collectors[0])); err != nil {
		return err
	}
	return r.runApprove(kind, neverApproved, collectors[1:]...)
}

// approveVersions adds the role bridge and its statistics, changes both files again, and then leaves a withdrawn version of each.
func (r *run) approveVersions() error {
	for index, version := range []int{withBridges, withOtherBridges} {
		r.sleepUntil(float64(index * 2 * roundSeconds))
		if err := errors.Join(r.approveEverywhere(record.RosterFile, version), r.approveEverywhere(record.MeasurementFile, version)); err != nil {
			return err
		}
	}
	return errors.Join(r.approveAfterWithdrawal(record.RosterFile), r.approveAfterWithdrawal(record.MeasurementFile))
}

// configureFollowing sets limits that admit withOtherBridges after withBridges, and not neverApproved, which removes a second bridge.
func (r *run) configureFollowing() {
	publicKey, err := r.network.Tally.RunKalcount("keygen", "--output", r.getPath(maintainersKeyName))
	requireNoError(r.t, errors.Join(err, r.signRoster(withBridges)))
	for _, node := range r.network.ListCollectors() {
		requireNoError(r.t, node.SetConfigValue("follow_roster", map[string]any{
			"source": r.getPath(signedRosterName), "public_key": publicKeyPattern.FindString(publicKey), "poll_interval": fmt.Sprint(pollSeconds, "s"),
			"max_added_fraction": 0.5, "max_removed_fraction": 0.2, "max_new_operator_fraction": 0.5, "max_changed_fraction": 0.5, "max_moved_weight_fraction": 1.0,
		}))
	}
}

func (r *run) signRoster(version int) error {
	_, err := r.network.Tally.RunKalcount("roster", "sign", "--roster", r.getVersionFile(record.RosterFile, version),
		"--key", r.getPath(maintainersKeyName), "--network", r.network.GetNetworkFile(), "--output", r.getPath(signedRosterName))
	return err
}

// signVersions signs a roster within the limits while operators approve a measurement, and three rounds later one beyond them.
func (r *run) signVersions() error {
	r.sleepUntil(rand.Float64() * roundSeconds / 2)
	begin := time.Now()
	if err := r.signRoster(withOtherBridges); err != nil {
		return err
	}
	r.recordApprovals(record.RosterFile, withOtherBridges, begin, time.Now().Add(pollSeconds*time.Second), collectorNames...)
	if err := r.approveEverywhere(record.MeasurementFile, withOtherBridges); err != nil {
		return err
	}
	r.sleepUntil(3.5 * roundSeconds)
	return r.signRoster(neverApproved)
}

// blockRelay sets blocked_relays on every node of the tally, and returns the function that clears it. A scenario blocks one relay at a time.
func (r *run) blockRelay(relay *harness.Node) (undo func() error, err error) {
	setKeys := func(keys ...string) (err error) {
		for _, node := range r.network.Tally.Siblings {
			err = errors.Join(err, node.SetConfigValue("blocked_relays", append([]string{}, keys...)))
		}
		return err
	}
	listing, err := os.ReadFile(r.getPath("roster.csv"))
	_, row, _ := strings.Cut(string(listing), "\n"+relay.Name+",")
	return func() error { return setKeys() }, errors.Join(err, setKeys(publicKeyPattern.FindString(row)))
}
