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
	const relayCount, maxDelay = 200, 2 * time.Second
	_, runtime := nodetest.NewEnvironment(nodetest.GetRelayKey(0), nodetest.NewStore(), nil, time.Unix(1_800_000_000, 0))
	a := &announcer{downloads: newDownloadQueue(runtime), maxDownloadDelay: maxDelay}
	sentCount, descriptorCount := 0, 0
	sendStatus := func(index byte, status *protocol.Status) {
		a.paceStatus(identity.PublicKey{index}, pendingRequest{&protocol.StatusRequest{Token: 1}, func(protocol.Message) {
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
	probe := pendingRequest{&protocol.StatusRequest{}, func(response protocol.Message) { answer = response.(*protocol.Status) }}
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
