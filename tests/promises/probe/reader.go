package probe

import (
	"context"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"slices"
	"time"

	"github.com/kalvane/kalcount/tests/harness/api"
	"github.com/kalvane/kalcount/tests/promises/record"
)

const (
	pollInterval = time.Second
	// downloadInterval limits repeated downloads of results while a collector's listing is unchanged.
	downloadInterval = 10 * time.Second
)

// Reader records what one node of a collector serves.
type Reader struct {
	Node        string
	URL         string
	Kalcount    string
	NetworkFile string
	// KeyDirectory is a keeper's round key directory, if the reader runs on its machine.
	KeyDirectory string
	Writer       *record.Writer

	startTime     time.Time
	lastListing   []api.Round
	lastDownload  time.Time
	recordedTotal map[string]bool
	// latestServed is the ID of the latest round whose result the collector has served.
	latestServed string
	isMetricsDue bool
}

// Run polls the collector until ctx ends. It then makes the final read, which also runs `kalcount
// verify` and `kalcount results` on every published round, and on their series.
func (r *Reader) Run(ctx context.Context) {
	r.startTime = time.Now()
	r.recordedTotal = map[string]bool{}
	for ctx.Err() == nil {
		r.readCollector(false)
		select {
		case <-ctx.Done():
		case <-time.After(pollInterval):
		}
	}
	r.readCollector(true)
	r.runSeriesCommands()
}

// getTime follows the monotonic clock, so that the times of readers on different machines stay
// comparable after a clock step on one of them.
func (r *Reader) getTime() time.Time { return r.startTime.Add(time.Since(r.startTime)) }

func (r *Reader) readCollector(isFinal bool) {
	r.scanKeys()
	r.readHealth()
	r.requestServedResult()
	rounds, err := api.FetchRounds(r.URL)
	if err == nil && (isFinal || !slices.Equal(rounds, r.lastListing)) {
		listing := record.Listing{Node: r.Node, Time: r.getTime(), Final: isFinal, Rounds: rounds}
		r.Writer.Append(record.Record{Listings: []record.Listing{listing}})
		r.lastDownload = time.Time{}
	}
	r.lastListing = rounds
	if time.Since(r.lastDownload) < downloadInterval {
		return
	}
	r.lastDownload = time.Now()
	// Rounds in every state are requested, because only a published one may have a result. The latest is first, because its time is checked.
	for _, round := range slices.Backward(rounds) {
		r.downloadResult(round.ID, isFinal)
	}
}

// requestServedResult records how a collector that may be catching up answers for a known result.
func (r *Reader) requestServedResult() {
	if r.latestServed == "" {
		return
	}
	_, err := api.FetchBytes(r.URL + "/v1/rounds/" + r.latestServed + "/result")
	if statusError, isStatus := errors.AsType[*api.StatusError](err); isStatus {
		r.Writer.Append(record.Record{Misses: []record.Miss{{Node: r.Node, Round: r.latestServed, StatusCode: statusError.StatusCode}}})
	}
}

func (r *Reader) scanKeys() {
	scan := record.KeyScan{Node: r.Node, Time: r.getTime()}
	entries, err := os.ReadDir(r.KeyDirectory)
	if err != nil {
		return
	}
	for _, entry := range entries {
		scan.Files = append(scan.Files, entry.Name())
	}
	r.Writer.Append(record.Record{KeyScans: []record.KeyScan{scan}})
}

func (r *Reader) downloadResult(roundID string, isFinal bool) {
	prefix := r.URL + "/v1/rounds/" + roundID
	resultBytes, err := api.FetchBytes(prefix + "/result")
	if err != nil {
		return
	}
	totalsBytes, err := api.FetchBytes(prefix + "/totals.json")
	if err != nil {
		return
	}
	var totals api.Totals
	if err := json.Unmarshal(totalsBytes, &totals); err != nil {
		r.Writer.AppendFailure("exact", "%s/totals.json: %v", prefix, err)
		return
	}
	r.latestServed = max(r.latestServed, roundID)
	result := record.Result{
		Node: r.Node, Round: roundID, Time: r.getTime(), Final: isFinal,
		Digest: fmt.Sprintf("%x", sha256.Sum256(resultBytes)), TotalsDigest: fmt.Sprintf("%x", sha256.Sum256(totalsBytes)),
	}
	if !r.recordedTotal[result.TotalsDigest] {
		r.recordedTotal[result.TotalsDigest] = true
		result.Totals = &totals
	}
	line := record.Record{Results: []record.Result{result}}
	if isFinal {
		csvBytes, err := api.FetchBytes(prefix + "/totals.csv")
		if err != nil {
			return
		}
		line.Results[0].CSVDigest = fmt.Sprintf("%x", sha256.Sum256(csvBytes))
		line.Commands = r.runRoundCommands(roundID, resultBytes, totals)
	}
	r.Writer.Append(line)
}
