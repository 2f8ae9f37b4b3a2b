package main

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/kalvane/kalcount/internal/assert"
	"github.com/kalvane/kalcount/internal/codec"
	"github.com/kalvane/kalcount/internal/network"
	"github.com/kalvane/kalcount/internal/protocol"
	"github.com/kalvane/kalcount/internal/protocol/protocoltest"
	"github.com/kalvane/kalcount/internal/web/webtest"
)

func TestReadersFollowOnlyFullyEndorsedSuccessors(t *testing.T) {
	const firstChange protocol.RoundID = 1736121600 + 4*webtest.Day
	for name, breakChain := range map[string]func(network.Generations){
		"every endorsement":              nil,
		"no endorsement of one keeper":   func(generations network.Generations) { generations[2].Endorsements[2] = nil },
		"an unendorsed middle successor": func(generations network.Generations) { generations[1].Endorsements[0] = nil },
		"one endorsement twice":          func(generations network.Generations) { generations[2].Endorsements[1] = generations[2].Endorsements[0] },
	} {
		t.Run(name, func(t *testing.T) {
			collector, networkPath, _ := publishSampleRounds(t)
			collector.AddGeneration("Kalvane", firstChange, 2)
			collector.AddGeneration("Kalvane", firstChange+webtest.Day, 4)
			expected := "20250111T000000Z"
			if breakChain != nil {
				breakChain(collector.Generations)
				expected = "get the current network file"
			}
			publication := collector.Publish(t, firstChange+webtest.Day, protocoltest.Outcome{})
			var outputs []string
			for _, period := range [][]string{nil, {"--from", "2025-01-06"}, {"--from", "2025-01-06", "--verify-full"}} {
				arguments := append([]string{"--url", collector.StartServer(t), "--network", networkPath}, period...)
				outputs = append(outputs, checkCommandOutput(t, newResultsCommand(), arguments, expected))
			}
			for _, content := range [][]byte{publication.Encoded, codec.Encode(publication.Summary)} {
				path := filepath.Join(t.TempDir(), "round")
				assert.RequireNoError(t, os.WriteFile(path, content, 0o600))
				outputs = append(outputs, checkCommandOutput(t, newVerifyCommand(), []string{"--network", networkPath, path}, expected))
			}
			for _, output := range outputs {
				if isRefused := output[:7] == "error: "; isRefused != (breakChain != nil) {
					t.Errorf("refused: %t: %.300s", isRefused, output)
				}
			}
		})
	}
}
