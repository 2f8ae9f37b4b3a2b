package protocol

import (
	"time"

	"github.com/kalvane/kalcount/internal/identity"
)

const (
	// sequenceIntervalDivisor gives the interval between two SequenceRequests as a part of max_source_gap.
	sequenceIntervalDivisor = 4
	// minSequenceInterval bounds the tally's load in short rounds.
	minSequenceInterval = 30 * time.Second
	// relaysPerSequenceSlot is about the number of a node's relays that send at once. Their requests then share the node's
	// wake-ups, and fill no link for long. See journal/idle-relays.md.
	relaysPerSequenceSlot = 1024
)

// ComputeSequenceInterval returns the time between two SequenceRequests of a relay.
func (d *Descriptor) ComputeSequenceInterval() time.Duration {
	return max(d.Measurement.Schedule.GetMaxSourceGap()/sequenceIntervalDivisor, minSequenceInterval)
}

// ComputeFirstSequenceTime returns when the first SequenceRequest of relay is due, in the round's second interval.
func (d *Descriptor) ComputeFirstSequenceTime(relay identity.PublicKey) time.Time {
	interval := d.ComputeSequenceInterval()
	slotCount := d.Noise.TargetCount/max(d.TallyNodeCount, 1)/relaysPerSequenceSlot + 1
	// The remainder of the division selects the shard.
	slot := HashRelay(relay) / max(d.ShardCount, 1) % slotCount
	return d.Round.Time().Add(interval + interval/time.Duration(slotCount)*time.Duration(slot))
}
