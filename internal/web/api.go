package web

import (
	"encoding/json"
	"fmt"
	"hash/maphash"
	"net/http"
	"slices"
	"time"

	"github.com/kalvane/kalcount/internal/codec"
	"github.com/kalvane/kalcount/internal/ledger"
	"github.com/kalvane/kalcount/internal/protocol"
	"github.com/kalvane/kalcount/internal/results"
)

const (
	typeJSON = "application/json"
	typeCBOR = "application/cbor"
	typeCSV  = "text/csv; charset=utf-8"
)

var hashSeed = maphash.MakeSeed()

func (h *handler) addAPIRoutes() {
	h.addRoute("/v1/rounds", nil, h.resolveRoundList)
	h.addRoute("/v1/rounds/{id}/{file}", nil, func(request *http.Request) (resource, error) {
		id, err := parseRoundID(request.PathValue("id"))
		if err != nil {
			return resource{}, err
		}
		return h.resolveRoundFile(id, request.PathValue("file"))
	})
	h.addRoute("/v1/rounds/latest", nil, h.resolveLatest)
	h.addRoute("/v1/rounds/latest/{file}", nil, h.resolveLatest)
	h.addRoute("/v1/series", parameters{"statistic": repeatedText, "bin": repeatedText, "from": singleText, "to": singleText}, h.resolveSeries)
}

// hashRounds returns a part of a cache key that changes whenever rounds do.
func hashRounds(rounds []ledger.RoundInfo) string {
	var hash maphash.Hash
	hash.SetSeed(hashSeed)
	for _, round := range rounds {
		if round.GapOutages != nil {
			fmt.Fprint(&hash, *round.GapOutages)
			round.GapOutages = nil
		}
		round.LateDisputes = nil // They only grow, so their count identifies them.
		maphash.WriteComparable(&hash, round)
	}
	return fmt.Sprintf("%016x", hash.Sum64())
}

func convertRounds(rounds []ledger.RoundInfo) []results.RoundEntry {
	entries := make([]results.RoundEntry, len(rounds))
	for index, round := range rounds {
		entries[index] = results.NewRoundEntry(round.Times, string(round.State), round.Reason)
		if round.ReportDeadline != 0 {
			entries[index].ReportDeadline = time.Unix(round.ReportDeadline, 0).UTC()
		}
		entries[index].GapReason = round.GapReason
		if round.GapOutages != nil {
			entries[index].GapOutages = convertOutages(*round.GapOutages)
		}
		entries[index].FollowsUnknownPeriod = round.FollowsUnknownPeriod
		entries[index].PrecedesUnknownPeriod = round.PrecedesUnknownPeriod
		entries[index].LateDisputedCount = round.LateDisputedCount
	}
	return entries
}

func convertOutages(outages []ledger.Outage) (converted []results.Outage) {
	for _, outage := range outages {
		if reason := outage.FormatReason(); reason != "" {
			converted = append(converted, results.Outage{
				Start: protocol.RoundID(outage.Start).Time(), End: protocol.RoundID(outage.End).Time(), Reason: reason,
			})
		}
	}
	return converted
}

func (h *handler) resolveRoundList(*http.Request) (resource, error) {
	rounds, err := h.Ledger.ListRounds()
	return resource{
		key: "/v1/rounds " + hashRounds(rounds), contentType: typeJSON, cacheControl: cacheNever, isDownload: len(rounds) > maxHistoryRoundCount,
		build: buildWhole(func() ([]byte, error) { return json.Marshal(convertRounds(rounds)) }),
	}, err
}

func parseRoundID(text string) (protocol.RoundID, error) {
	id, err := protocol.ParseRoundID(text)
	if err != nil {
		return 0, notFoundError(err.Error())
	}
	return id, nil
}

// resolveLatest returns a file of the latest published round, or else its element of /v1/rounds.
func (h *handler) resolveLatest(request *http.Request) (target resource, err error) {
	rounds, err := h.Ledger.ListRounds()
	if err != nil {
		return target, err
	}
	for index, round := range slices.Backward(rounds) {
		if round.State != ledger.Published {
			continue
		}
		if file := request.PathValue("file"); file != "" {
			target, err = h.resolveRoundFile(round.Times.ID, file)
		} else {
			latest := rounds[index : index+1]
			target = resource{key: "latest " + hashRounds(latest), contentType: typeJSON}
			target.build = buildWhole(func() ([]byte, error) { return json.Marshal(convertRounds(latest)[0]) })
		}
		target.cacheControl = chooseCacheControl(rounds)
		return target, err
	}
	return target, notFoundError("no round is published yet")
}

func (h *handler) resolveRoundFile(id protocol.RoundID, file string) (resource, error) {
	target := resource{key: id.String() + "/" + file, contentType: typeCBOR, cacheControl: cacheImmutable, isDownload: true}
	switch file {
	case "result":
		target.fileName = id.String() + ".result"
		target.build = h.newResultBuilder(id, 0)
	case "summary":
		target.fileName = id.String() + ".summary"
		target.build = buildWhole(func() ([]byte, error) {
			attested, err := h.Ledger.ReadSummary(id)
			return codec.Encode(attested), err
		})
	case "totals.json":
		target.contentType = typeJSON
		target.cacheControl = cacheOneHour
		target.isRendered = true
		target.build = h.newDocumentBuilder(id, h.loadResult, results.DocumentCursor{})
	case "totals.csv":
		target.fileName = id.String() + ".csv"
		target.contentType = typeCSV
		target.cacheControl = cacheOneHour
		target.isRendered = true
		target.build = h.newCSVBuilder(id, h.loadResult, results.CSVHeader, results.Cursor{})
	default:
		return resource{}, errUnknownPath
	}
	return target, nil
}

// newResultBuilder returns the builder of a stored result from offset on. Requests share each of its parts.
func (s Source) newResultBuilder(id protocol.RoundID, offset int) partBuilder {
	return func() (part bodyPart, err error) {
		part.data, part.totalSize, err = s.Ledger.ReadResultPart(id, offset, maxPartSize)
		if end := offset + len(part.data); end < part.totalSize {
			part.buildNext, part.nextKey = s.newResultBuilder(id, end), fmt.Sprint(id, "/result ", end)
		}
		return part, err
	}
}

// viewLoader is loadResult or loadSummary.
type viewLoader func(protocol.RoundID) (*results.View, error)

// newDocumentBuilder returns the builder of totals.json from cursor on. Later parts need only the summary.
func (s Source) newDocumentBuilder(id protocol.RoundID, loadView viewLoader, cursor results.DocumentCursor) partBuilder {
	return func() (part bodyPart, err error) {
		view, err := loadView(id)
		if err != nil {
			return part, err
		}
		var next *results.DocumentCursor
		if part.data, next = view.AppendDocumentPart(nil, cursor, maxPartSize); next != nil {
			part.buildNext = s.newDocumentBuilder(id, s.loadSummary, *next)
		}
		return part, nil
	}
}

// newCSVBuilder is newDocumentBuilder for totals.csv.
func (s Source) newCSVBuilder(id protocol.RoundID, loadView viewLoader, header string, cursor results.Cursor) partBuilder {
	return func() (part bodyPart, err error) {
		view, err := loadView(id)
		if err != nil {
			return part, err
		}
		var next *results.Cursor
		encoder := results.NewSeriesEncoder(results.FormatCSV, results.Selection{})
		if part.data, next = encoder.AppendPart([]byte(header), view.GetEntry(), view, cursor, maxPartSize); next != nil {
			part.buildNext = s.newCSVBuilder(id, s.loadSummary, "", *next)
		}
		return part, nil
	}
}
