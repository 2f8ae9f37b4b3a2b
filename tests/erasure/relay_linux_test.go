package erasure

import (
	"bytes"
	"fmt"
	"os/exec"
	"slices"
	"testing"

	"github.com/kalvane/kalcount/internal/assert"
	"github.com/kalvane/kalcount/internal/codec"
	"github.com/kalvane/kalcount/internal/protocol"
	"github.com/kalvane/kalcount/internal/storage"
	"github.com/kalvane/kalcount/internal/vector"
	"github.com/kalvane/kalcount/tests/harness"
	"github.com/kalvane/kalcount/tests/harness/api"
)

const (
	frameCount       = 3
	checkpointRegion = "state/checkpoint"
)

// observation is the state of a relay at one moment. It is searched once the report has revealed the noise.
type observation struct {
	description string
	// frameCount and layerCount describe the live vector. memory is nil while the relay is stopped.
	frameCount, layerCount int
	memory, output         snapshot
	checkpoint             []byte
}

func TestRelay(t *testing.T) {
	t.Parallel()
	f := startFixture(t)
	keys := f.readRoundKeys(t)
	w := f.newWorkload(t)
	// The round stays open until the last relay has reported, so the others' report files stay on disk.
	for _, testCase := range []struct {
		name        string
		busy, idle  *relay
		isRestarted bool
	}{
		{"default", f.relays[0], f.relays[1], false},
		{"restart", f.relays[2], nil, true},
	} {
		t.Run(testCase.name, func(t *testing.T) {
			observations := f.runFrames(t, testCase.busy, w, testCase.isRestarted)
			f.searchObservations(t, testCase.busy, w, keys, observations)
			if testCase.idle != nil {
				f.compareWithIdleRelay(t, testCase.busy, testCase.idle)
			}
		})
	}
	f.reportRound(t, f.relays[3])
	_, err := f.Tally.WaitForRoundState(waitTimeout, f.round.ID.String(), "published")
	assert.RequireNoError(t, err)
}

// runFrames sends the workload frameCount times, and ends the round. It observes the relay before, between and after.
func (f *fixture) runFrames(t *testing.T, r *relay, w *workload, isRestarted bool) (observations []observation) {
	s := r.getSource(t)
	layerCount := 1
	observe := func(description string) {
		fullFrameCount := min(int(s.stream.Second-int64(f.round.ID)), frameCount)
		observations = append(observations, f.observeRelay(t, r, description, fullFrameCount, layerCount))
	}
	observe("before the first frame")
	for frameIndex := range frameCount {
		sendWhileScraping(s, r, w.lines)
		s.stream.WriteEvents([]byte(rejectedLineStart))
		if frameIndex == 0 {
			expectOpenFrame(t, r, w)
		}
		s.stream.WriteEvents([]byte(rejectedLineEnd))
		s.closeFrame()
		observe(fmt.Sprint("after frame ", frameIndex))
		if isRestarted && frameIndex == 1 {
			assert.RequireNoError(t, r.Stop())
			disk := captureDisk(t, r.Node)
			observations = append(observations, observation{"after the stop", frameIndex + 1, layerCount, nil, disk, disk.findRegion(checkpointRegion)})
			assert.RequireNoError(t, r.Start())
			s.connect(r)
			layerCount += 2
			observe("after the restart")
		}
	}
	f.reportRound(t, r)
	layerCount++
	observe("after the report")
	return observations
}

func (f *fixture) observeRelay(t *testing.T, r *relay, description string, countedFrameCount, layerCount int) observation {
	o := observation{description: description, frameCount: countedFrameCount, layerCount: layerCount, memory: captureMemory(t, r.Node)}
	o.output = append(f.captureOutput(t, r), r.traffic.captureTraffic()...)
	o.checkpoint = o.output.findRegion(checkpointRegion)
	return o
}

// sendWhileScraping makes the relay allocate while it counts, so that its garbage collector preempts the counting.
func sendWhileScraping(s *source, r *relay, lines []byte) {
	isSent := make(chan struct{})
	defer close(isSent)
	go func() {
		for {
			select {
			case <-isSent:
				return
			default:
				_, _ = api.FetchBytes(r.metricsURL) // captureOutput checks the endpoint.
			}
		}
	}()
	s.stream.WriteEvents(lines)
}

// expectOpenFrame is the positive control for events: an open frame's counts, bits and incomplete line are in memory.
func expectOpenFrame(t *testing.T, r *relay, w *workload) {
	secrets := append(listTextSecrets(), w.buildCountSecret(1), buildBitSecret("the touched sketch bits", w.increments.GetSketch()))
	var memory snapshot
	_ = harness.WaitUntil(waitTimeout, "the relay has read the open frame", func() bool {
		var err error
		memory, err = readProcess(r.GetProcessID())
		assert.RequireNoError(t, err)
		return len(memory.findSecrets(secrets)) == len(secrets)
	})
	expectPresent(t, "open frame", memory, secrets...)
}

func (f *fixture) searchObservations(t *testing.T, r *relay, w *workload, keys []roundKeySecret, observations []observation) {
	enrollments := f.listEnrollments(t, r)
	report := f.waitForReport(t, r)
	shares := f.recoverShares(t, keys, enrollments[len(enrollments)-1])
	states := f.locateLiveVectors(t, w, shares, report, observations)
	noise := f.subtract(states[0], f.sumMasks(shares, 0, 1))
	if residue := noise.ComputeResidue(); residue != (vector.Residue{}) {
		t.Fatalf("the initial vector minus its masks has residue %v, expected zero", residue)
	}

	seeds, masks := listShareSecrets(shares)
	derived := append(f.listAddressSecrets(w), seeds, masks, f.buildMaskSumSecret(shares),
		newSecret("the counters' noise", 2*wordSize, wordSize, noise.Bytes()[:portCount*wordSize]), buildBitSecret("the sketch's noise", noise.GetSketch()))
	for index := 1; index < len(states); index++ {
		if observations[index].frameCount > observations[index-1].frameCount {
			derived = append(derived, buildBitSecret(fmt.Sprint("the bits flipped ", observations[index].description), f.subtract(states[index], states[index-1]).GetSketch()))
		}
	}
	expectPresent(t, "process that was given the secrets", captureProcessHolding(t, derived), derived...)
	secrets := slices.Concat(derived, listTextSecrets(), []secret{w.buildCountSecret(frameCount), buildBitSecret("the touched sketch bits", w.increments.GetSketch())})

	if len(r.source.frameValues[0]) < 2 {
		t.Errorf("positive control: the frames have the values %q, expected at least a receipt and a line index each", r.source.frameValues)
	}

	final := states[len(states)-1]
	for index, o := range observations {
		// The layers of earlier checkpoints stay secret too.
		secrets = append(secrets, f.listCheckpointSecrets(t, keys, o, noise)...)
		if o.memory != nil {
			if o.frameCount > 0 {
				expectAbsent(t, "memory "+o.description, o.memory, secret{"a frame's size, line index or checksum", slices.Concat(r.source.frameValues[:o.frameCount]...)})
			}
			expectAbsent(t, "memory "+o.description, o.memory, slices.Concat(secrets, listOtherStateSecrets(states, observations, states[index]))...)
		}
		// Only the report leaves the relay's memory, and it has a further layer.
		expectAbsent(t, "output "+o.description, o.output, slices.Concat(secrets, listOtherStateSecrets(states, observations, final))...)
	}
	reportVector := newRandomSecret("the report", final.Bytes())
	expectPresent(t, "traffic", r.traffic.captureTraffic(), reportVector)
	for _, name := range []string{"log", "metrics", "status text", "status json", "state/schedule"} {
		if len(observations[0].output.findRegion(name)) == 0 {
			t.Errorf("positive control: the captured %s is empty", name)
		}
	}
}

// locateLiveVectors returns the live vector of each observation. The report determines its counters, by which it is
// found in memory. That is also the positive control for the initial vector and every later state.
func (f *fixture) locateLiveVectors(t *testing.T, w *workload, shares []share, report *protocol.Report, observations []observation) (states []vector.Vector) {
	for _, o := range observations {
		if o.memory == nil {
			states = append(states, states[len(states)-1])
			continue
		}
		expected := f.subtract(f.copyVector(report.Vector), f.sumMasks(shares, o.layerCount, protocol.MaxLayerCount))
		for range frameCount - o.frameCount {
			expected.Subtract(w.increments)
		}
		counters := expected.Bytes()[:f.round.Shape.CounterCount*wordSize]
		index := slices.IndexFunc(o.memory, func(part region) bool { return bytes.Contains(part.data, counters) })
		if index < 0 {
			t.Fatalf("positive control, memory %s: did not find the live vector", o.description)
		}
		data := o.memory[index].data
		states = append(states, f.copyVector(data[bytes.Index(data, counters):]))
	}
	return states
}

// listOtherStateSecrets returns the words of each state that differ from allowed. The difference would be a count.
func listOtherStateSecrets(states []vector.Vector, observations []observation, allowed vector.Vector) (secrets []secret) {
	for index, state := range states {
		value := secret{name: "the live vector from " + observations[index].description}
		for offset := 0; offset < len(state.Bytes()); offset += wordSize {
			if word := state.Bytes()[offset:][:wordSize]; !bytes.Equal(word, allowed.Bytes()[offset:][:wordSize]) {
				value.fragments = append(value.fragments, word)
			}
		}
		if len(value.fragments) > 0 {
			secrets = append(secrets, value)
		}
	}
	return secrets
}

// listCheckpointSecrets returns the secrets of the layers of the observed checkpoint, if there is one. It checks that
// the checkpoint has one layer more than the live vector, and that exactly those layers mask it.
func (f *fixture) listCheckpointSecrets(t *testing.T, keys []roundKeySecret, o observation, noise vector.Vector) []secret {
	if o.checkpoint == nil {
		if o.memory == nil {
			t.Errorf("%s: there is no checkpoint", o.description)
		}
		return nil
	}
	payload, err := storage.ParseRecord(o.checkpoint)
	assert.RequireNoError(t, err)
	var record struct {
		Rounds []struct {
			Vector     []byte              `cbor:"vector"`
			Enrollment protocol.Enrollment `cbor:"enrollment"`
		} `cbor:"rounds"`
	}
	assert.RequireNoError(t, codec.Decode(payload, &record))
	for _, saved := range record.Rounds {
		if saved.Enrollment.Header.Descriptor != f.round.Digest {
			continue
		}
		shares := f.recoverShares(t, keys, &saved.Enrollment)
		counts := f.subtract(f.subtract(f.copyVector(saved.Vector), f.sumMasks(shares, 0, o.layerCount+1)), noise)
		if layerCount := len(saved.Enrollment.Header.Layers); layerCount != o.layerCount+1 || counts.ComputeResidue() != (vector.Residue{}) {
			t.Errorf("%s: the checkpoint lists %d layers, expected that %d mask it", o.description, layerCount, o.layerCount+1)
		}
		seeds, masks := listShareSecrets(shares)
		return []secret{seeds, masks, f.buildMaskSumSecret(shares)}
	}
	return nil
}

// captureProcessHolding is the positive control for secrets that the product holds for microseconds only. It reads
// the memory of a process that has received one fragment of each.
func captureProcessHolding(t *testing.T, secrets []secret) snapshot {
	var data []byte
	for _, value := range secrets {
		data = append(data, value.fragments[len(value.fragments)-1]...)
	}
	// dd keeps its input until the end of file, because the output block is larger.
	command := exec.CommandContext(t.Context(), "dd", "ibs=64K", "obs=64K")
	input, err := command.StdinPipe()
	assert.RequireNoError(t, err)
	assert.RequireNoError(t, command.Start())
	_, err = input.Write(data)
	assert.RequireNoError(t, err)
	var memory snapshot
	_ = harness.WaitUntil(waitTimeout, "dd has read its input", func() bool {
		memory, _ = readProcess(command.Process.Pid) // The mappings change while dd starts.
		return len(memory.findSecrets(secrets)) == len(secrets)
	})
	assert.RequireNoError(t, input.Close())
	assert.RequireNoError(t, command.Wait())
	return memory
}

// copyVector copies the vector at the start of data.
func (f *fixture) copyVector(data []byte) vector.Vector {
	result := vector.New(f.round.Shape)
	copy(result.Bytes(), data)
	return result
}

func (f *fixture) subtract(minuend, subtrahend vector.Vector) vector.Vector {
	difference := f.copyVector(minuend.Bytes())
	difference.Subtract(subtrahend)
	return difference
}
