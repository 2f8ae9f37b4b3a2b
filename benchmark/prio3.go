package main

import (
	"context"
	"crypto/rand"
	"encoding"
	"errors"
	"fmt"
	"runtime"
	"slices"
	"time"

	"github.com/cloudflare/circl/vdaf/prio3/sumvec"

	"github.com/kalvane/kalcount/internal/measurement"
	"github.com/kalvane/kalcount/internal/testnet/traffic"
)

const (
	prio3ValueBits = 48
	// prio3ChunkLength was faster than 310, the square root of the number of bits in a report.
	prio3ChunkLength = 377
)

// prio3Figures holds the medians per report, on one core, of the library calls alone.
type prio3Figures struct {
	aggregatorCount, reportCount int
	shard, leader, helper        time.Duration
	uploadBytes                  int
}

func (b *benchmark) measurePrio3(context.Context) error {
	vectors := b.countVectors(b.scaleCount(20, 3))
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	for _, aggregatorCount := range []int{2, 6} {
		figures, err := runPrio3(vectors, aggregatorCount)
		if err != nil {
			return fmt.Errorf("%d aggregators: %w", aggregatorCount, err)
		}
		b.prio3 = append(b.prio3, figures)
	}
	return nil
}

// countVectors returns the counters, in round 1 of the workload, of the first vectorCount relays that have events.
func (b *benchmark) countVectors(vectorCount int) (vectors [][]uint64) {
	model, round := traffic.NewModel(b.plan), b.buildRound()
	classifier, touched := round.NewClassifier(measurement.AllRoles), make([]uint64, round.Measurement.GetSketchWordCount())
	var line []byte
	for relayIndex := 0; relayIndex < len(b.plan.Relays) && len(vectors) < vectorCount; relayIndex++ {
		counters := make([]uint64, round.Measurement.GetCounterCount())
		for eventIndex := range model.CountEvents(relayIndex) {
			generated := model.Generate(relayIndex, 1, eventIndex)
			line = generated.AppendJSON(line[:0])
			_ = classifier.CountEvent(line, counters, touched, nil) // A malformed line is counted in rejected_events.
		}
		if model.CountEvents(relayIndex) > 0 {
			vectors = append(vectors, counters)
		}
	}
	return vectors
}

// prio3Run plays the clients and every aggregator. Aggregator 0 is the leader.
type prio3Run struct {
	*sumvec.SumVec
	verifyKey                            sumvec.VerifyKey
	aggregates                           []sumvec.AggShare
	shardTimes, leaderTimes, helperTimes []time.Duration
	uploadBytes                          int
}

func runPrio3(vectors [][]uint64, aggregatorCount int) (prio3Figures, error) {
	expected := make([]uint64, len(vectors[0]))
	scheme, err := sumvec.New(uint8(aggregatorCount), uint(len(expected)), prio3ValueBits, prio3ChunkLength, []byte("benchmark"))
	if err != nil {
		return prio3Figures{}, err
	}
	run := &prio3Run{SumVec: scheme}
	rand.Read(run.verifyKey[:])
	for range aggregatorCount {
		run.aggregates = append(run.aggregates, run.AggregateInit())
	}
	for _, counters := range vectors {
		if err := run.addReport(counters); err != nil {
			return prio3Figures{}, err
		}
		for index, value := range counters {
			expected[index] += value
		}
	}
	actual, err := run.Unshard(run.aggregates, uint(len(vectors)))
	if err == nil && !slices.Equal(*actual, expected) {
		err = errors.New("the aggregate differs from the sum of the vectors")
	}
	return prio3Figures{
		aggregatorCount, len(vectors), findMedian(run.shardTimes), findMedian(run.leaderTimes), findMedian(run.helperTimes), run.uploadBytes,
	}, err
}

func (r *prio3Run) addReport(counters []uint64) error {
	var nonce sumvec.Nonce
	parameters := r.Params()
	randomness := make([]byte, parameters.RandSize())
	rand.Read(nonce[:])
	rand.Read(randomness)
	start := time.Now()
	publicShare, inputShares, err := r.Shard(counters, &nonce, randomness)
	r.shardTimes = append(r.shardTimes, time.Since(start))
	if err != nil {
		return err
	}
	count := len(inputShares)
	times, states, shares := make([]time.Duration, count), make([]*sumvec.PrepState, count), make([]sumvec.PrepShare, count)
	uploads := []encoding.BinaryMarshaler{&publicShare}
	for index := range count {
		start = time.Now()
		state, share, err := r.PrepInit(&r.verifyKey, &nonce, uint8(index), publicShare, inputShares[index])
		if err != nil {
			return err
		}
		times[index], states[index], shares[index], uploads = time.Since(start), state, *share, append(uploads, &inputShares[index])
	}
	start = time.Now()
	message, err := r.PrepSharesToPrep(shares)
	times[0] += time.Since(start)
	if err != nil {
		return err
	}
	for index := range count {
		start = time.Now()
		output, err := r.PrepNext(states[index], message)
		if err != nil {
			return err
		}
		r.AggregateUpdate(&r.aggregates[index], output)
		times[index] += time.Since(start)
	}
	r.leaderTimes, r.helperTimes, r.uploadBytes = append(r.leaderTimes, times[0]), append(r.helperTimes, times[1:]...), 0
	for _, upload := range uploads {
		data, marshalErr := upload.MarshalBinary()
		r.uploadBytes, err = r.uploadBytes+len(data), errors.Join(err, marshalErr)
	}
	return err
}

func findMedian(durations []time.Duration) time.Duration {
	return slices.Sorted(slices.Values(durations))[len(durations)/2]
}
