package tally

import (
	"testing"
	"time"

	"github.com/kalvane/kalcount/internal/identity"
	"github.com/kalvane/kalcount/internal/node"
	"github.com/kalvane/kalcount/internal/node/nodetest"
	"github.com/kalvane/kalcount/internal/protocol"
)

func TestDescriptorsArePacedByTheRelaysNextRequests(t *testing.T) {
	nodetest.SeedRandom(t)
	const relayCount, maxDelay = 200, 2 * time.Second
	_, runtime := nodetest.NewEnvironment(nodetest.GetRelayKey(0), nodetest.NewStore(), nil, time.Unix(1_800_000_000, 0))
	a := &announcer{downloads: newDownloadQueue(runtime), maxDownloadDelay: maxDelay}
	sentCount, descriptorCount := 0, 0
	sendStatus := func(index byte, status *protocol.Status) {
		a.paceStatus(identity.PublicKey{index}, pendingRequest{request: &protocol.StatusRequest{Token: 1}, respond: func(protocol.Message) {
			sentCount++
			descriptorCount += len(status.Descriptors)
		}}, status)
	}
	for index := range byte(relayCount) {
		sendStatus(index, &protocol.Status{Descriptors: []protocol.SignedDescriptor{{Body: make([]byte, 10_000)}}})
	}
	initialCount := sentCount
	a.endDownload(identity.PublicKey{0})
	sendStatus(relayCount, &protocol.Status{})
	if initialCount > 30 || sentCount != initialCount+2 {
		t.Errorf("%d statuses left at once, and %d after a request and one without descriptors", initialCount, sentCount)
	}
	var answer *protocol.Status
	probe := pendingRequest{request: &protocol.StatusRequest{}, respond: func(response protocol.Message) { answer = response.(*protocol.Status) }}
	a.paceStatus(identity.PublicKey{100}, probe, &protocol.Status{Token: 5, Descriptors: make([]protocol.SignedDescriptor, 1)})
	if answer == nil || answer.Token == 5 || len(answer.Descriptors) > 0 {
		t.Errorf("a probe got %+v, expected a status with another token and no descriptors at once", answer)
	}
	runtime.SetTime(runtime.Now().Add(maxDelay))
	if a.downloads.Step(node.NewAlarm(runtime.Now(), time.Minute)); sentCount != relayCount+1 {
		t.Errorf("%d statuses have left after %s, expected %d", sentCount, maxDelay, relayCount+1)
	}
	if descriptorCount > 2*initialCount {
		t.Errorf("%d descriptors have left, expected none without a grant", descriptorCount)
	}
}

func TestDescriptorsOfSuspendedRelaysNeedAGrantAtOnce(t *testing.T) {
	const relayCount = 200
	tally, c := newUnmeasuredTally(t, relayCount, 1)
	a := &tally.announcer
	a.maxDownloadDelay = time.Minute
	descriptorCount, answerCount := 0, 0
	sendStatus := func(index byte, token uint64, isHeld bool) bool {
		status := &protocol.Status{Descriptors: []protocol.SignedDescriptor{{Body: make([]byte, 10_000)}}}
		return a.paceSuspendedStatus(identity.PublicKey{index}, pendingRequest{&protocol.StatusRequest{Token: token}, func(protocol.Message) {
			answerCount++
			descriptorCount += len(status.Descriptors)
		}, isHeld}, status)
	}
	if sendStatus(0, 1, true); answerCount != 1 || descriptorCount != 0 {
		t.Errorf("a held request has %d answers with %d descriptors, expected one without any", answerCount, descriptorCount)
	}
	postponedCount := 0
	for index := range byte(relayCount) {
		if !sendStatus(index, 1, false) {
			postponedCount++
		}
	}
	if descriptorCount == 0 || descriptorCount > 30 || postponedCount != relayCount-descriptorCount {
		t.Errorf("%d descriptors have left and %d requests are postponed, expected 1 to 30 and the rest", descriptorCount, postponedCount)
	}
	if !sendStatus(relayCount-1, 0, false) {
		t.Error("a probe is postponed")
	}
	if a.endDownload(identity.PublicKey{0}); !sendStatus(relayCount-1, 1, false) {
		t.Error("a request is postponed although a download has ended")
	}
	for lead, expected := range map[time.Duration]bool{3 * time.Minute: false, 2 * time.Minute: true, -time.Minute: false} {
		if actual := tally.needsDescriptorsAtOnce(new(protocol.StatusRequest), c.round.ID.Time().Add(-lead)); actual != expected {
			t.Errorf("needsDescriptorsAtOnce is %t at %s before the start, expected %t", actual, lead, expected)
		}
	}
}
