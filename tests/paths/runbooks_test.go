package paths_test

import (
	"bytes"
	"encoding/binary"
	"encoding/csv"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/kalvane/kalcount/internal/assert"
	"github.com/kalvane/kalcount/tests/harness"
	"github.com/kalvane/kalcount/tests/harness/api"
)

// replaceDisk kills n, deletes its directory, and starts it from its backup.
func (d *deployment) replaceDisk(n *node, archiveName string) {
	d.T.Helper()
	d.destroyNode(n)
	expectText(d.T, d.RunKalcount("restore", "--dir", n.Directory, archiveName), "kalcount "+n.Role+" --config")
	d.StartNodes(n)
}

// listSecrets returns the secrets in a file of the round key directory. The second record of a round's key file holds the key,
// or the pieces of a share, of which the absent one is zero. Other files end in their secret.
func listSecrets(path string, content []byte) [][]byte {
	const secretSize, headerSize, lengthOffset = 32, 9, 4
	isZero := func(data []byte) bool { return len(bytes.Trim(data, "\x00")) == 0 }
	// A file may be erased meanwhile.
	if len(content) <= secretSize || isZero(content) {
		return nil
	}
	if filepath.Ext(path) != ".key" {
		return [][]byte{content[len(content)-secretSize:]}
	}
	getRecordSize := func(record []byte) int { return headerSize + int(binary.LittleEndian.Uint32(record[lengthOffset:])) }
	record := content[getRecordSize(content):]
	return slices.DeleteFunc(slices.Collect(slices.Chunk(record[headerSize:getRecordSize(record)], secretSize)), isZero)
}

// expectNoRoundKey checks that the archive holds none of the keeper's present round keys.
func (d *deployment) expectNoRoundKey(keeper *node, archiveName string) {
	d.T.Helper()
	content := harness.RunTool(d.T, d.Directory, "tar", "--extract", "--to-stdout", "--file", archiveName)
	if names := harness.RunTool(d.T, d.Directory, "tar", "--list", "--file", archiveName); strings.Contains(names, "round-keys") {
		d.T.Errorf("the archive lists:\n%s", names)
	}
	paths, err := filepath.Glob(filepath.Join(keeper.GetRoundKeyDirectory(), "*"))
	assert.RequireNoError(d.T, err)
	keyCount := 0
	for _, path := range paths {
		key, _ := os.ReadFile(path)
		for _, secret := range listSecrets(path, key) {
			keyCount++
			if strings.Contains(content, string(secret)) {
				d.T.Errorf("the archive holds the secret of %s", path)
			}
		}
	}
	if keyCount == 0 {
		d.T.Errorf("%s holds no round key to compare", keeper.Name)
	}
}

func TestKeeperWithADeadDiskIsRestoredAndTheLostRoundIsAMissingRow(t *testing.T) {
	requireTools(t, "tar")
	d := startSmallDeployment(t)
	first := d.waitForFirstRound()
	keeper := d.Keepers[1]
	d.checkRound(keeper, first, d.Relays)
	d.RunAt(keeper, "backup", "--output", "keeper.tar.gz")
	d.expectNoRoundKey(keeper, "keeper.tar.gz")

	// Every earlier round is published before the failure, and the next has time to get a new key.
	lost := findNextStart(time.Now())
	d.checkRounds(d.Tally, first, lost.Add(-roundDuration))
	d.replaceDisk(keeper, "keeper.tar.gz")
	next := findNextStart(time.Now().Add(enrollWindow))
	d.checkRound(keeper, next, d.Relays)
	d.checkRound(keeper, first, d.Relays)
	expectText(t, d.waitForOutcome(keeper, lost).Reason, keeper.Name)

	output := d.RunKalcount("results", "--url", keeper.URL, "--network", "network.toml", "--statistic", "exit_bytes", "--format", "csv",
		"--from", api.FormatRoundID(first), "--to", api.FormatRoundID(next))
	rows, err := csv.NewReader(strings.NewReader(output)).ReadAll()
	assert.RequireNoError(t, err)
	if expected := int(next.Sub(first)/roundDuration) + 2; len(rows) != expected {
		t.Fatalf("the series has %d lines, expected %d:\n%s", len(rows), expected, output)
	}
	getCell := func(start time.Time, column string) string {
		return rows[1+start.Sub(first)/roundDuration][slices.Index(rows[0], column)]
	}
	if getCell(first, "kind") != "counter" || getCell(next, "coverage") != "1" || getCell(lost, "kind") != "missing" || getCell(lost, "value") != "" {
		t.Errorf("expected totals around a missing row for round %s:\n%s", api.FormatRoundID(lost), output)
	}
	expectText(t, getCell(lost, "reason"), keeper.Name)
	expectText(t, d.fetchPage(d.Tally, "/"), "round key lost by "+keeper.Name)
}

func TestTallyIsReplacedFromAnOldBackupWithNoLostRound(t *testing.T) {
	d := startSmallDeployment(t)
	d.RunAt(d.Tally, "backup", "--output", "tally.tar.gz")
	first := d.waitForFirstRound()
	d.checkRound(d.Tally, first, d.Relays)
	d.replaceDisk(d.Tally, "tally.tar.gz")
	d.checkRounds(d.Tally, first, findNextStart(time.Now()))
}

func TestRelayIsRestoredFromItsBackup(t *testing.T) {
	d := startSmallDeployment(t)
	relay := d.Relays[0]
	d.WaitForStatus(relay, true, "will count")
	d.RunAt(relay, "backup", "--output", "relay.tar.gz")
	d.replaceDisk(relay, "relay.tar.gz")
	d.checkRound(d.Tally, d.waitForFirstRound(), d.Relays)
}

func TestUpgradeOfEveryNodeDuringARoundLosesNoEvent(t *testing.T) {
	d := newDeployment(t)
	release := d.Binary
	// install unlinks the old file, as a package manager does.
	d.Binary = filepath.Join(d.Directory, "kalcount")
	harness.RunTool(t, "", "install", release, d.Binary)
	d.createSmallNetwork()
	d.startNetwork()
	first := d.waitForFirstRound()
	time.Sleep(time.Until(first.Add(2 * time.Second)))

	harness.RunTool(t, "", "install", release, d.Binary)
	for _, n := range d.ListNodes() {
		d.StopNodes(n)
		d.StartNodes(n)
		d.WaitForStatus(n, true, "")
	}
	d.checkRounds(d.Tally, first, findNextStart(time.Now()))
}
