package paths_test

import (
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/kalvane/kalcount/internal/assert"
	"github.com/kalvane/kalcount/tests/harness"
	"github.com/kalvane/kalcount/tests/harness/api"
)

const portStatistic = `
[[statistic]]
name = "other_bytes_read"
event = "exit_stream"
sum = ["bytes_read"]
user_bound = 1
group_by = "port"
values = [443]
`

// measureOtherPorts starts a network, calls send during a round, and checks that the bytes read from ports other
// than 443, which the background traffic uses, add up to what send returns.
func (d *deployment) measureOtherPorts(resolution int64, send func() int64) {
	d.T.Helper()
	first := d.waitForFirstRound()
	d.WaitForStatus(d.Relays[0], true, "Round "+api.FormatRoundID(first)+" will count")
	expected := send()
	// On a slow machine the events may fall into several rounds.
	var sum api.Counter
	for start, end := first, time.Now(); start.Before(end); start = start.Add(roundDuration) {
		totals := d.fetchVerifiedTotals(d.Tally, start)
		counter := totals.Counters[findCounter(totals, "other_bytes_read", "other")]
		sum = api.Counter{Statistic: counter.Statistic, Value: sum.Value + counter.Value, Sigma: sum.Sigma + counter.Sigma}
	}
	d.expectValue(api.Totals{Round: api.FormatRoundID(first), Counters: []api.Counter{sum}}, sum.Statistic, "", expected, resolution)
}

// startPortMeasurement declares a second source at the first relay, which the test must start.
func (d *deployment) startPortMeasurement() {
	d.createSmallNetwork()
	d.WriteFile("alice/config.toml", d.ReadFile("alice/config.toml")+"source_count = 2\n")
	d.WriteFile("measurement.toml", smallMeasurement+portStatistic)
	d.startNetwork()
}

func TestDownloadsThroughTheSOCKSExampleArePublished(t *testing.T) {
	requireTools(t, "curl")
	d := newDeployment(t)
	proxyBinary := filepath.Join(d.Directory, "socks-exit")
	harness.RunTool(t, getRepository(t), "go", "build", "-buildvcs=false", "-o", proxyBinary, "./examples/socks-exit")
	body := strings.Repeat("x", 100_000)
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
		writer.Header().Set("Content-Length", fmt.Sprint(len(body)))
		fmt.Fprint(writer, body)
	}))
	defer server.Close()
	d.startPortMeasurement()

	proxy := d.StartProcess("proxy", proxyBinary, "--socket", d.Relays[0].GetEventSocket(), "--listen", "127.0.0.1:0")
	d.measureOtherPorts(int64(len(body)), func() (byteCount int64) {
		var address string
		d.WaitUntil("the proxy prints its address", func() bool {
			address = regexp.MustCompile(`127\.0\.0\.1:\d+`).FindString(d.ReadFile("proxy.log"))
			return address != ""
		})
		for range 3 {
			response := harness.RunTool(t, d.Directory, "curl", "--disable", "--silent", "--show-error", "--fail", "--include", "--noproxy", "", "--socks5", address, server.URL)
			expectText(t, response[:min(len(response), 100)], "200 OK")
			byteCount += int64(len(response))
		}
		return byteCount
	})
	assert.RequireNoError(t, proxy.Stop())
}

const streamBytes = 1_000_000

func formatStreams(streamCount int) string {
	return strings.Repeat(fmt.Sprintf(`{"type":"exit_stream","port":80,"bytes_read":%d,"bytes_written":0}`+"\n", streamBytes), streamCount)
}

const pythonDaemon = `
import json, sys
from kalcount_source import Source

with Source("alice/events.sock") as source:
    for line in sys.stdin:
        source.send_event(json.loads(line))
`

func TestEventsOfThePythonSourceArePublished(t *testing.T) {
	requireTools(t, "python3")
	d := newDeployment(t)
	program, err := os.ReadFile(filepath.Join(getRepository(t), "examples", "python-source", "kalcount_source.py"))
	assert.RequireNoError(t, err)
	d.WriteFile("kalcount_source.py", string(program))
	d.startPortMeasurement()
	daemon := exec.Command("python3", "-c", pythonDaemon)
	input, err := daemon.StdinPipe()
	assert.RequireNoError(t, err)
	d.StartCommand("daemon", daemon)
	d.measureOtherPorts(streamBytes, func() int64 {
		_, err := io.WriteString(input, formatStreams(250))
		assert.RequireNoError(t, err)
		return 250 * streamBytes
	})
}
