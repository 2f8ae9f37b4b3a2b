package paths_test

import (
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/kalvane/kalcount/internal/config/configtest"
)

func TestCollectorsWithDifferentLimitsPublishOnTheNewestCommonRoster(t *testing.T) {
	d := newDeployment(t)
	d.createSmallNetwork()
	publicKey := strings.TrimSpace(d.RunKalcount("keygen", "--output", "maintainers.key"))
	// The tally's limits admit one relay more than the four that its operator has approved.
	for index, collector := range d.ListCollectors() {
		table := configtest.FormatFollowTable(filepath.Join(d.Directory, "signed.csv"), []float64{0.25, 0.5, 1}[index])
		table = strings.Replace(table, configtest.NewKey(configtest.MaintainersKeyNumber).Public().String(), publicKey, 1)
		configtest.WriteFile(t, collector.GetConfigFile(), configtest.ReadFile(t, collector.GetConfigFile())+table)
	}
	d.startNetwork()
	d.waitForFirstRound()
	addRelay := func(operator string) {
		relay := d.CreateRelays(operator)[0]
		d.RunKalcount("roster", "sign", "--roster", "roster.csv", "--key", "maintainers.key", "--output", "signed.csv")
		d.startRelays(relay)
	}
	addRelay("erin")
	digest := regexp.MustCompile(`digest (\w+)`).FindStringSubmatch(d.RunKalcount("roster", "compare", "roster.csv", "signed.csv"))[1]
	for _, collector := range d.ListCollectors() {
		d.WaitForStatus(collector, true, digest)
	}
	addRelay("frank")
	output := d.WaitForStatus(d.Tally, false, "added relays: 2, but max_added_fraction allows 1")
	for _, collector := range d.ListCollectors() {
		d.WaitForStatus(collector, false, "lacks the approval of "+d.Tally.Name+".")
	}
	d.WaitForStatus(d.Relays[5], true, "waiting until every collector has approved")
	if totals := d.checkRound(d.Tally, findFirstUndescribedRound(), d.Relays[:5]); len(totals.Excluded) > 0 {
		t.Errorf("round %s excludes %v, expected none", totals.Round, totals.Excluded)
	}

	command := regexp.MustCompile(`kalcount approve --config "(.+)" "(.+)"`).FindStringSubmatch(output)
	expectText(t, d.RunKalcount("approve", "--config", command[1], command[2]), "+ erin", "+ frank")
	d.checkRound(d.Tally, findFirstUndescribedRound(), d.Relays)
	d.WaitForStatus(d.Tally, true, "is counting")
}
