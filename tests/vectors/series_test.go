package vectors

import (
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"path"
	"strings"
	"testing"

	"github.com/kalvane/kalcount/internal/assert"
	"github.com/kalvane/kalcount/internal/results"
)

func TestRoundOfVersion1AppearsInSeries(t *testing.T) {
	_, generations := loadVectors(t, version1Directory)
	view, err := results.VerifyResult(generations, readFile(t, version1Directory, "round.result"))
	assert.RequireNoError(t, err)
	entry := results.NewRoundEntry(view.Round.Times, results.StatePublished, "")
	list, err := json.Marshal([]results.RoundEntry{entry})
	assert.RequireNoError(t, err)
	bodies := map[string][]byte{"rounds": list, "result": readFile(t, version1Directory, "round.result"), "summary": readFile(t, version1Directory, "round.summary")}
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		_, _ = writer.Write(bodies[path.Base(request.URL.Path)])
	}))
	defer server.Close()
	client, err := results.NewClient(server.URL, generations)
	assert.RequireNoError(t, err)
	defer client.Close()
	for _, verifiesFully := range []bool{false, true} {
		var output strings.Builder
		options := results.SeriesOptions{From: entry.Start, To: entry.End, Format: results.FormatCSV, VerifyFully: verifiesFully}
		assert.RequireNoError(t, client.WriteSeries(t.Context(), &output, options))
		value := view.Totals.Counters[0]
		sigma := view.Round.Noise.ComputeSigma(0, 4)
		assert.ExpectText(t, output.String(), fmt.Sprintf(",streams,,%d,%v,", value, sigma),
			fmt.Sprintf(",counter,published,,false,,,,%.0f,%.0f,2027-01-16T00:00:00Z,d", float64(value)-1.96*sigma, float64(value)+1.96*sigma))
	}
}
