package web

import (
	"bytes"
	"net/http"
	"slices"

	"github.com/kalvane/kalcount/internal/results"
)

const (
	historyPath = "/statistic.csv"
	// A history has at least one round, and no more than fit these limits, which bound the work and the memory of a request.
	maxHistoryRoundCount, maxHistorySize = 3660, 4 << 20
)

func (h *handler) resolveHistory(request *http.Request) (resource, error) {
	target, err := h.resolveWithRounds(request, (*pageRequest).encodeHistory)
	target.contentType, target.fileName, target.isDownload = typeCSV, request.URL.Query().Get("name")+".csv", true
	return target, err
}

// encodeHistory returns the latest rounds of a statistic or bin as CSV, oldest first.
func (p *pageRequest) encodeHistory() ([]byte, error) {
	// A CSV has no notice that could mark it as incomplete.
	if p.catchUpError != nil {
		return nil, p.catchUpError
	}
	w, err := p.selectWindow(maxHistoryRoundCount, false)
	if err != nil {
		return nil, err
	}
	name, bin := p.query.Get("name"), p.query.Get("bin")
	if _, _, err := p.findLatestWithBin(w, name, bin); err != nil {
		return nil, err
	}
	var chunks [][]byte
	size := len(results.CSVHeader)
	for _, entry := range slices.Backward(w.Entries) {
		view, err := p.loadSummaryIfPublished(entry)
		if err != nil {
			return nil, err
		}
		chunk := results.EncodeCSVRows(entry, view, name, bin)
		if size += len(chunk); size > maxHistorySize && len(chunks) > 0 {
			break
		}
		chunks = append(chunks, chunk)
	}
	chunks = append(chunks, []byte(results.CSVHeader))
	slices.Reverse(chunks)
	return bytes.Join(chunks, nil), nil
}
