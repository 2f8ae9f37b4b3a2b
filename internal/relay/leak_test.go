package relay_test

import (
	"fmt"
	"slices"
	"syscall"
	"testing"
	"testing/cryptotest"
	"time"

	"github.com/kalvane/kalcount/internal/assert"
	"github.com/kalvane/kalcount/internal/mask"
	"github.com/kalvane/kalcount/internal/node"
	"github.com/kalvane/kalcount/internal/node/nodetest"
	"github.com/kalvane/kalcount/internal/stream"
	"github.com/kalvane/kalcount/internal/vector"
	"github.com/kalvane/kalcount/tests/knownissue"
)

// retainingMasker keeps the vectors of its layers, as a view of the relay's memory.
type retainingMasker struct {
	node.Masker
	vectors []vector.Vector
}

func (m *retainingMasker) CreateLayer(request *mask.LayerRequest, output vector.Vector) ([]byte, error) {
	m.vectors = append(m.vectors, output)
	return m.Masker.CreateLayer(request, output)
}

func TestTwoImagesOfARelaysMemory(t *testing.T) {
	f := newDescribedFixture(t, oneSource)
	masker := &retainingMasker{Masker: f.options.Masker}
	f.options.Masker = masker
	f.startRelay()
	f.startDaemon()
	f.advanceTo(5)
	first := masker.vectors[0].GetCounters()[0]
	f.advanceTo(25)
	var violation error
	if difference := masker.vectors[0].GetCounters()[0] - first; difference == 20 {
		violation = fmt.Errorf("two images differ by %d, the exact count between them", difference)
	}
	knownissue.ExpectFailure(t, "memory-images-reveal-counts", violation, "two images differ by 20,")
}

// The daemon has 55 events after the image.
func TestImageOfARelaysMemoryDoesNotUnmaskItsReport(t *testing.T) {
	f := newDescribedFixture(t, oneSource)
	masker := &retainingMasker{Masker: f.options.Masker}
	f.options.Masker = masker
	f.startRelay()
	f.startDaemon()
	f.advanceTo(5)
	live := masker.vectors[0]
	imaged := live.GetCounters()[0]
	f.advanceTo(59.95)
	earlyLayerCount := len(masker.vectors)
	f.requireCounts(60)
	report, err := vector.FromBytes(live.GetShape(), f.tally.reports[roundID].Vector)
	assert.RequireNoError(t, err)
	// The other early layer is the next round's.
	if difference := report.GetCounters()[0] - imaged; difference == 55 || earlyLayerCount != 2 {
		t.Errorf("the report and the image differ by %d, and %d layers precede the end, expected no count and 2", difference, earlyLayerCount)
	}
}

// failingMasker fails while err is set.
type failingMasker struct {
	node.Masker
	err error
}

func (m *failingMasker) CreateLayer(request *mask.LayerRequest, output vector.Vector) ([]byte, error) {
	if m.err != nil {
		return nil, m.err
	}
	return m.Masker.CreateLayer(request, output)
}

func TestSealOutlastsAFailureOfItsLayerAndAnOutageOfTheKeepers(t *testing.T) {
	for name, restart := range map[string]func(*machine){"none": func(*machine) {}, "clean": (*machine).restartCleanly, "crash": (*machine).startRelay} {
		t.Run(name, func(t *testing.T) {
			f := newDescribedFixture(t, oneSource)
			masker := &failingMasker{Masker: f.options.Masker}
			f.options.Masker = masker
			f.startRelay()
			f.startDaemon()
			f.advanceTo(59)
			masker.err, f.tally.areKeepersDown = syscall.EAGAIN, true
			f.advanceTo(62)
			masker.err = nil
			f.advanceTo(65)
			restart(f.machine)
			f.advanceTo(67)
			f.tally.areKeepersDown = false
			f.requireCounts(60)
		})
	}
}

func TestRequestsOfABatchRelayDoNotShowWhenABatchCame(t *testing.T) {
	for name, prepare := range map[string]func(*fixture){
		"new":        func(*fixture) {},
		"crashed":    func(f *fixture) { f.advanceTo(5); f.startRelay() },
		"power loss": func(f *fixture) { f.advanceTo(-2); f.powerOn(); f.startRelay() },
		"wiped":      func(f *fixture) { f.advanceTo(5); f.store = nodetest.NewStore(); f.startRelay() },
	} {
		var traces [2][]string
		for index, batchSecond := range []float64{10, 40} {
			cryptotest.SetGlobalRandom(t, 1)
			f := newDescribedFixture(t, batchOnly)
			prepare(f)
			for tally := f.tally.nodes[0]; f.now.Unix() < startSecond+65; tally.requests = nil {
				if f.now.Sub(roundID.Time()).Seconds() == batchSecond {
					f.jobs = append(f.jobs, &job{client: client{machine: f.machine}, eventCount: 1})
				}
				f.advanceBy(timeStep)
				for _, request := range tally.requests {
					traces[index] = append(traces[index], fmt.Sprintf("%s %T", f.now.Format("04:05.00"), request))
				}
			}
		}
		if len(traces[0]) == 0 || !slices.Equal(traces[0], traces[1]) {
			t.Errorf("%s relay: the requests are %v and %v, expected equal ones", name, traces[0], traces[1])
		}
	}
}

// The fixture's socket holds any number of frames, as a real one does of an idle source. A busy one discards them at its retention.
func TestPauseBeyondTheRetentionExcludesAnIdleSourceToo(t *testing.T) {
	for until, expected := range map[float64]int64{29: 0, 32: noReport} {
		f := newDescribedFixture(t, oneSource)
		f.startDaemon(func(d *daemon) { d.eventCount, d.retention = 0, 20*time.Second })
		f.advanceTo(10)
		f.pauseRelay(func() { f.advanceTo(until) })
		f.requireCounts(expected, 0)
	}
}

// The daemon restarts in second 20, while the relay is paused. A busy one's socket would have held only its first frames.
func TestExitDuringAPauseExcludesAnIdleSourceToo(t *testing.T) {
	for awaitsRelay, expected := range map[bool]int64{true: 0, false: noReport} {
		f := newDescribedFixture(t, oneSource)
		beIdle := func(d *daemon) { d.eventCount = 0 }
		d := f.startDaemon(beIdle)
		f.advanceTo(10)
		d.disconnect()
		f.pauseRelay(func() {
			f.advanceTo(20)
			d.stop()
			d.kill()
		})
		client, server := f.connectSockets()
		_, err := client.Write(append(stream.Append(nil, stream.Hello{Version: stream.Version}), d.log[d.receivedSize:]...))
		assert.RequireNoError(t, err)
		if awaitsRelay {
			assert.RequireNoError(t, client.CloseWrite())
		} else {
			assert.RequireNoError(t, client.Close())
		}
		f.relay.ServeConnection(server)
		client.Close()
		f.startDaemon(beIdle)
		f.requireCounts(expected, 0)
	}
}

func TestInclusionOfABatchRelayShowsNoEventOfAnInterval(t *testing.T) {
	for eventCount := range 2 {
		f := newFixtureWithStatistic(t, batchOnly, "interval = '10s'")
		f.announceRounds()
		f.advanceTo(1)
		f.sendBatch(0).requireRefusal("a statistic with an interval")
		f.sendBatch(eventCount).requireRefusal("a statistic with an interval")
		f.requireCounts(noReport)
	}
}
