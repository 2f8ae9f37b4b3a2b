package protocol_test

import (
	"fmt"
	"testing"

	"github.com/kalvane/kalcount/internal/assert"
	"github.com/kalvane/kalcount/internal/protocol/protocoltest"
)

func BenchmarkVerifyResult(b *testing.B) {
	for _, relayCount := range []int{10, 6500, 100_000} {
		b.Run(fmt.Sprint(relayCount, " relays"), func(b *testing.B) {
			builder := protocoltest.NewBuilder("benchmark", 6, relayCount)
			encoded := builder.BuildPublication(b, publishedRoundID, protocoltest.Outcome{HasNoise: true}).Encoded
			b.SetBytes(int64(len(encoded)))
			b.ReportAllocs()
			for b.Loop() {
				assert.RequireNoError(b, verifyEncodedResult(builder.Generations, encoded))
			}
		})
	}
}
