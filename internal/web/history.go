package web

import (
	"bytes"
	"net/http"
	"slices"

	"github.com/kalvane/kalcount/internal/results"
)

const (
	historyPath = "/statistic.csv"
	// A history ends with the round that exceeds one of these limits, which bound the work and the memory of a request.
	maxHistoryRoundCount, maxHistorySize = 3660, 4 << 20
)

func (h *handler) resolveHistory(request *http.Request) (resource, error) {
	target, err := h.resolveWithRounds(request, (*pageRequest).encodeHistory)
	target.contentType, target.fileName = typeCSV, request.URL.Query().Get("name")+".csv"
	return target, err
}

// encodeHistory returns the latest rounds of a statistic or bin as CSV, oldest first.
func (p *pageRequest) encodeHistory() ([]byte, error) {
	w, err := p.selectWindow(maxHistoryRoundCount, false)
	if err != nil {
		return nil, err
	}
	name, bin := p.query.Get("name"), p.query.Get("bin")
	if _, _, err := p.findLatestWithBin(w, name, bin); err != nil {
		return nil, err
	}
	var chunks [][]byte
	size := 0
	for _, entry := range slices.Backward(w.Entries) {
		view, err := p.loadSummaryIfPublished(entry)
		if err != nil {
			return nil, err
		}
		chunk := results.EncodeCSVRows(entry, view, name, bin)
		if chunks, size = append(chunks, chunk), size+len(chunk); size > maxHistorySize {
			break
		}
	}
	chunks = append(chunks, []byte(results.CSVHeader))
	slices.Reverse(chunks)
	return bytes.Join(chunks, nil), nil
}
