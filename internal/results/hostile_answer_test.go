package results

import (
	"runtime"
	"strings"
	"testing"

	"github.com/kalvane/kalcount/internal/assert"
	"github.com/kalvane/kalcount/internal/codec"
	"github.com/kalvane/kalcount/internal/protocol"
	"github.com/kalvane/kalcount/internal/protocol/protocoltest"
)

func expectProportionalMemory(t *testing.T, inputSize int, decode func()) {
	t.Helper()
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	decode()
	runtime.ReadMemStats(&after)
	if allocated := int(after.TotalAlloc - before.TotalAlloc); allocated > 16*inputSize {
		t.Errorf("%d bytes of input allocated %d, expected at most 16 times as many", inputSize, allocated)
	}
}

func TestListOfEmptyElementsIsRefusedAtTheFirst(t *testing.T) {
	for _, element := range []string{"{}", "null", "0"} {
		elements := "[" + strings.Repeat(element+",", 1<<20) + "{}]"
		for _, body := range [][]byte{[]byte(elements), []byte(`[{"gap_outages":` + elements + "}]")} {
			expectProportionalMemory(t, len(body), func() {
				if _, err := decodeRoundList(body); err == nil {
					t.Errorf("%.30s is accepted, expected an error", body)
				}
			})
		}
	}
}

func TestSummaryWithoutReceiptsIsNotDecoded(t *testing.T) {
	statistics := []any{map[string]any{"where": make([]struct{}, 1<<20)}}
	descriptor := codec.Encode(map[string]any{"measurement": map[string]any{"statistics": statistics}})
	attested := &protocol.AttestedSummary{Body: codec.Encode(protocol.Summary{Descriptor: descriptor})}
	generations := protocoltest.NewBuilder("test", 2, 10).Generations
	expectProportionalMemory(t, len(attested.Body), func() {
		_, _, err := VerifySummary(generations, attested)
		assert.ExpectError(t, err, "receipts of fewer than 2 keepers")
	})
}
