package paths_test

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/kalvane/kalcount/internal/assert"
)

// convertToWindowsText adds a byte order mark, CRLF line ends and blank lines.
func convertToWindowsText(text string) string {
	return "\ufeff" + strings.ReplaceAll(text, "\n", "\r\n\r\n")
}

func TestFilesInEditorEncodingsRunARound(t *testing.T) {
	d := newDeployment(t)
	d.createSmallNetwork()
	const markupName = "=1+1<i>"
	d.WriteFile("measurement.toml", smallMeasurement+portStatistic+strings.Replace(portStatistic, "other_bytes_read", markupName, 1))
	d.WriteFile("roster.csv", strings.Replace(d.ReadFile("roster.csv"), "\ndave,", "\n"+markupName+",", 1))
	d.WriteFile("clean.csv", d.ReadFile("roster.csv"))
	d.WriteFile("clean.toml", d.ReadFile("measurement.toml"))
	cleanNetwork := d.RunKalcount("network", "show", "network.toml")
	d.WriteFile("roster.csv", strings.NewReplacer("name,public_key", "Name;PUBLIC_KEY", ",", ";").Replace(d.ReadFile("roster.csv"))+";;;\n")
	for _, name := range []string{"roster.csv", "measurement.toml", "network.toml", "tally/config.toml", "keeper-a/config.toml", "alice/config.toml", "alice/network.toml"} {
		d.WriteFile(name, convertToWindowsText(d.ReadFile(name)))
	}
	d.WriteFile("events.jsonl", strings.TrimSpace(convertToWindowsText(formatStreams(40))))
	if output := d.RunKalcount("network", "show", "network.toml"); output != cleanNetwork {
		t.Errorf("network show prints:\n%sexpected:\n%s", output, cleanNetwork)
	}
	d.startNetwork()
	for _, name := range []string{"clean.csv", "clean.toml"} {
		expectText(t, d.RunAt(d.Tally, "approve", name), "is the latest approval already")
	}

	// The path of the socket is longer than a socket address.
	linkName := filepath.Join(d.Directory, strings.Repeat("d", 120))
	assert.RequireNoError(t, os.Symlink("alice", linkName))
	d.measureOtherPorts(streamBytes, func() int64 {
		d.RunKalcount("send", "--socket", filepath.Join(linkName, "events.sock"), "events.jsonl")
		return 40 * streamBytes
	})

	latest := d.RunKalcount("results", "--url", d.Tally.URL, "--network", "network.toml", "--format", "csv")
	expectText(t, latest, ",'"+markupName+",")
	roundID, _, _ := strings.Cut(strings.Split(latest, "\n")[1], ",")
	for _, path := range []string{"/statistics", "/rounds/" + roundID + "/relays"} {
		if page := d.fetchPage(d.Tally, path); strings.Contains(page, markupName) || !strings.Contains(page, "1&lt;i&gt;") {
			t.Errorf("expected the name %q to be escaped in %s:\n%s", markupName, path, page)
		}
	}
}

func TestMistakesInFilesAreRefusedWithFileLineAndCause(t *testing.T) {
	d := newDeployment(t)
	d.createSmallNetwork()
	d.InstallFiles("network.toml", d.Tally)
	approve := []string{"approve", "--config", d.Tally.GetConfigFile()}
	lines := strings.SplitAfter(d.ReadFile("roster.csv"), "\n")
	for _, invalidFile := range []struct {
		name, text, position, cause string
		command                     []string
	}{
		{"m.toml", strings.Replace(smallMeasurement, "report_grace", "report_grase", 1), "m.toml:3", "report_grase", approve},
		{"r.csv", strings.Replace(d.ReadFile("roster.csv"), "\nbob,", "\nAlice,", 1), "r.csv:3", "duplicate name", approve},
		{"r.csv", d.ReadFile("roster.csv") + "other" + lines[1], "r.csv:6", "duplicate public", approve},
		{"r.csv", strings.Replace(d.ReadFile("roster.csv"), "roles", "rolls", 1), "r.csv:1", "rolls", approve},
		{"c.toml", "role = 'relay'\nevent_sokcet = 'a.sock'\n", "c.toml:2", "event_sokcet", []string{"relay", "--config"}},
		{"n.toml", "network_name = 'kalvane'\n" + d.ReadFile("network.toml"), "n.toml:1", "network_name", []string{"network", "show"}},
	} {
		d.WriteFile(invalidFile.name, invalidFile.text)
		for _, fragment := range []string{invalidFile.position, invalidFile.cause} {
			d.expectFailure(fragment, append(invalidFile.command, invalidFile.name)...)
		}
	}
}
