package tally

import (
	"maps"
	"slices"
	"sync/atomic"

	"github.com/kalvane/kalcount/internal/codec"
	"github.com/kalvane/kalcount/internal/identity"
	"github.com/kalvane/kalcount/internal/measurement"
	"github.com/kalvane/kalcount/internal/node"
	"github.com/kalvane/kalcount/internal/protocol"
)

// tableServer holds the detached address tables that relays may ask for.
type tableServer struct {
	// settings are those of the latest update, of which one runs at a time.
	settings   *node.Settings
	isUpdating atomic.Bool
	encodings  atomic.Pointer[map[codec.Digest][]byte]
}

// stepTables follows the approved measurements. A described round can outlast the approval of its own, so each table is also stored.
func (t *Tally) stepTables() {
	settings := t.env.GetSettings()
	if settings == t.tables.settings || t.tables.isUpdating.Load() {
		return
	}
	t.tables.settings = settings
	encodings := map[codec.Digest][]byte{}
	addTables := func(m *measurement.Measurement) {
		for _, table := range m.ListDetachedTables(measurement.AllRoles) {
			encodings[table.Digest] = settings.FindTable(table.Digest)
		}
	}
	for _, entry := range t.ledger.ListOpen() {
		if entry.Round != nil {
			addTables(&entry.Round.Measurement)
		}
	}
	for _, approved := range settings.Measurements {
		addTables(approved.Content)
	}
	for _, m := range settings.OpenRoundMeasurements {
		addTables(m)
	}
	if len(encodings) == 0 {
		return
	}
	t.tables.isUpdating.Store(true)
	t.env.Go(func() {
		defer t.tables.isUpdating.Store(false)
		for digest, data := range encodings {
			if cached := t.env.ReadCachedTable(digest); data == nil {
				encodings[digest] = cached
			} else if cached == nil {
				defer t.env.CacheTable(data, func() []codec.Digest { return slices.Collect(maps.Keys(encodings)) })
			}
		}
		t.tables.encodings.Store(&encodings)
	})
}

// handleTableRequest paces chunks like descriptors. The relay's next request shows that a chunk has arrived.
func (t *Tally) handleTableRequest(peer identity.PublicKey, request *protocol.TableRequest, respond func(protocol.Message)) {
	t.announcer.endDownload(peer)
	response := t.tables.answerRequest(request)
	download := &protocol.UploadRequest{Size: protocol.EstimateMessageSize(response), RoundTrip: downloadRoundTrip, HoldTime: request.HoldTime}
	t.announcer.downloads.Request(peer, download, func(answer protocol.Message) {
		if grant, isResponse := answer.(*protocol.UploadResponse); isResponse && grant.IsGranted {
			respond(response)
		} else {
			// A relay leaves a node that refuses without RetryAfter.
			refusal := protocol.Refuse(protocol.Unavailable, "the node's link is busy with other downloads")
			refusal.RetryAfter = busyDelay
			respond(refusal)
		}
	})
}

func (s *tableServer) answerRequest(request *protocol.TableRequest) protocol.Message {
	var data []byte
	if encodings := s.encodings.Load(); encodings != nil {
		data = (*encodings)[request.Digest]
	}
	if uint64(request.Offset) >= uint64(len(data)) {
		return protocol.Refuse(protocol.Unavailable, "this node has no address table %.12s of more than %d bytes", request.Digest, request.Offset)
	}
	data = data[request.Offset:]
	return &protocol.TableResponse{Data: data[:min(len(data), protocol.TableChunkSize)]}
}
