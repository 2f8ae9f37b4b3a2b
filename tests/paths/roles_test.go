package paths_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/kalvane/kalcount/tests/harness"
	"github.com/kalvane/kalcount/tests/harness/socks"
)

func formatBytesStatistic(role, eventType string) string {
	return fmt.Sprintf(`
[[statistic]]
name = "%[1]s_bytes"
event = %[2]q
role = "%[1]s"
sum = ["bytes_read", "bytes_written"]
user_bound = 1
`, role, eventType)
}

func (d *deployment) createRelayWithRoles(name, roles string, flags ...string) *node {
	d.T.Helper()
	n := d.NewNode("relay", name)
	arguments := []string{"init", "relay", "--dir", n.Directory, "--network", "network.toml", "--operator", name, "--roles", roles}
	d.AddToRoster(d.RunKalcount(append(arguments, flags...)...), []*node{n})
	return n
}

// Each role is at four of eight relays, which is its threshold, and counts its own type of event.
func TestSixteenRolesHaveTheirOwnTotalsAndThresholds(t *testing.T) {
	harness.RequireLongTests(t)
	const relayCount, roleCount = 8, 16
	d := newDeployment(t)
	d.CreateCollectors()
	text := scheduleText + "[privacy]\nepsilon = 8\ndelta = 1e-6\nnoise_fraction = \"auto\"\n"
	relaysByRole := map[string][]string{}
	var rolesByRelay [relayCount]string
	for roleIndex := range roleCount {
		role := fmt.Sprint("role_", roleIndex)
		text += formatBytesStatistic(role, role)
		for offset := range 4 {
			relayIndex := (roleIndex + offset*(1+roleIndex/relayCount*2)) % relayCount
			rolesByRelay[relayIndex] += " " + role
			relaysByRole[role] = append(relaysByRole[role], fmt.Sprint("relay-", relayIndex, " ", role))
		}
	}
	d.traffic.furtherTypes = map[string][]string{}
	for index, roles := range rolesByRelay {
		d.traffic.furtherTypes[fmt.Sprint("relay-", index)] = strings.Fields(roles)
		d.createRelayWithRoles(fmt.Sprint("relay-", index), roles)
	}
	d.WriteFile("measurement.toml", text)
	d.startNetwork()
	checkRoles := func(start time.Time, withheldRoles string) {
		totals := d.fetchVerifiedTotals(d.Keepers[0], start)
		for role, names := range relaysByRole {
			if !strings.Contains(withheldRoles+" ", role+" ") {
				d.expectValue(totals, role+"_bytes", "", d.sumSentBytes(start, names), eventBytes)
			} else if findCounter(totals, role+"_bytes", "") >= 0 || totals.Coverage[role] != 0.75 {
				t.Errorf("round %s has a value for %s, or its coverage %v is not 0.75", totals.Round, role, totals.Coverage[role])
			}
		}
	}
	checkRoles(d.waitForFirstRound(), "")
	d.Relays[0].Process.Kill()
	start := findNextStart(time.Now())
	d.WaitForStatus(d.Tally, false, "the result would withhold the statistics of: role_0")
	checkRoles(start, rolesByRelay[0])
	expectText(t, d.RunKalcount("results", "--url", d.Tally.URL, "--network", "network.toml"), "Withheld", "role_0_bytes")
}

// The total of all relays less that of the exits would be the count of the one relay that is no exit.
func TestRoleIsWithheldUntilNoDifferenceOfTotalsIsOneRelays(t *testing.T) {
	harness.RequireLongTests(t)
	d := newDeployment(t)
	d.CreateCollectors()
	exits := d.CreateRelays("a", "b", "c", "d", "e", "f", "g")
	guard := d.createRelayWithRoles("guard", "guard")
	d.WriteFile("measurement.toml", strings.Replace(smallMeasurement, "[privacy]", "[privacy]\nmin_included_fraction = 0.63", 1)+addedStatistic)
	d.startNetwork()
	start := d.waitForFirstRound()
	totals := d.fetchVerifiedTotals(d.Keepers[0], start)
	d.expectValue(totals, "exit_bytes_by_port", "443", d.sumSentBytes(start, totals.Included), eventBytes)
	if findCounter(totals, "exit_bytes", "") >= 0 {
		t.Errorf("exit_bytes has a value although round %s includes %q", totals.Round, totals.Included)
	}
	guard.Process.Kill()
	d.checkRound(d.Keepers[0], findNextStart(time.Now()), exits)
}

// The bridges could reach the tally directly, so the first round shows that they do not try.
func TestBridgesReportOnlyThroughTheirProxy(t *testing.T) {
	harness.RequireLongTests(t)
	d := newDeployment(t)
	d.CreateCollectors()
	exits := d.CreateRelays("a", "b", "c", "d", "e", "f", "g", "h")
	proxyAddress, _ := d.Addresses.AllocateHost()
	bridgeNames := []string{"bridge-1", "bridge-2", "bridge-3", "bridge-4"}
	for _, name := range bridgeNames {
		d.createRelayWithRoles(name, "bridge", "--proxy", "socks5://"+proxyAddress)
	}
	d.WriteFile("measurement.toml", strings.Replace(smallMeasurement, "[privacy]", "[privacy]\nmin_included_fraction = 0.63", 1)+formatBytesStatistic("bridge", "exit_stream"))
	d.startNetwork()
	if totals := d.checkRound(d.Tally, d.waitForFirstRound(), exits); findCounter(totals, "bridge_bytes", "") >= 0 {
		t.Error("bridge_bytes has a value although no bridge is included")
	}
	d.WaitForStatus(d.Relays[len(exits)], false, "proxy: dial tcp "+proxyAddress)

	socks.Serve(t, proxyAddress, map[string]string{d.Tally.ListenAddress: d.Tally.ListenAddress})
	start := findNextStart(time.Now().Add(roundDuration))
	d.expectValue(d.fetchVerifiedTotals(d.Tally, start), "bridge_bytes", "", d.sumSentBytes(start, bridgeNames), eventBytes)
}
