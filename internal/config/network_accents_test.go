package config_test

import (
	"testing"

	"golang.org/x/text/unicode/norm"

	"github.com/kalvane/kalcount/internal/assert"
	"github.com/kalvane/kalcount/internal/config"
	"github.com/kalvane/kalcount/internal/config/configtest"
)

func TestNetworkFileKeepsItsDigestWhenAnEditorDecomposesAccents(t *testing.T) {
	// An earlier release may have created the second network.
	for _, name := range []string{"kalvan\u00e9", "kalvane\u0301"} {
		generations := configtest.NewGenerations()
		generations[0].Name, generations[0].Keepers[0].Name = name, name
		text, err := config.EncodeNetwork(generations)
		assert.RequireNoError(t, err)
		parsed, err := config.ParseNetwork("network.toml", norm.NFD.Bytes(text))
		assert.RequireNoError(t, err)
		if parsed[0].ComputeDigest() != generations[0].ComputeDigest() {
			t.Errorf("the name %+q reads as %+q", name, parsed[0].Name)
		}
	}
}
