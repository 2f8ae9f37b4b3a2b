package config_test

import (
	"path/filepath"
	"reflect"
	"strings"
	"testing"
	"time"

	"github.com/kalvane/kalcount/internal/assert"
	"github.com/kalvane/kalcount/internal/config"
	"github.com/kalvane/kalcount/internal/config/configtest"
	"github.com/kalvane/kalcount/internal/installed"
	"github.com/kalvane/kalcount/internal/network"
)

var successorStart = time.Date(2027, 2, 1, 0, 0, 0, 0, time.UTC)

func newGenerationsWithSuccessor(t *testing.T) (generations network.Generations, text string) {
	t.Helper()
	first := configtest.NewGenerations()[0]
	successor := &network.Generation{
		Name: first.Name, Start: successorStart.Unix(), Previous: first.ComputeDigest(), Tally: first.Tally,
		Keepers: []network.Collector{first.Keepers[1], configtest.NewCollector("keeper-c", 3)},
	}
	successor.Endorsements = [][]byte{nil, successor.Endorse(configtest.NewKey(1)), nil}
	generations = network.Generations{first, successor}
	encoded, err := config.EncodeNetwork(generations)
	assert.RequireNoError(t, err)
	return generations, string(encoded)
}

func loadNetworkText(t *testing.T, text string) (network.Generations, error) {
	t.Helper()
	return config.LoadNetwork(configtest.WriteFile(t, filepath.Join(t.TempDir(), "network.toml"), text))
}

func TestNetworkReadsOrdinarySpellingsAlike(t *testing.T) {
	expected, text := newGenerationsWithSuccessor(t)
	key := expected[0].Tally.PublicKey.String()
	for _, spelling := range []string{
		text,
		"\uFEFF# comment\r\n" + strings.ReplaceAll(text, "\n", "\r\n\r\n"),
		strings.ReplaceAll(text, key, strings.ToUpper(key)),
		strings.Replace(text, "2027-02-01T00:00:00Z", "2027-02-01 01:00:00+01:00", 1),
		strings.Replace(text, "2027-02-01T00:00:00Z", "2027-02-01", 1),
		strings.Replace(text, "'2027-02-01T00:00:00Z'", "2027-02-01T00:00:00Z", 1),
		strings.Replace(text, "'2027-02-01T00:00:00Z'", "2027-02-01", 1),
		strings.Replace(text, "[[successor]]\nname = 'test'", "[[successor]]", 1),
	} {
		if actual, err := loadNetworkText(t, spelling); err != nil || !reflect.DeepEqual(actual, expected) {
			t.Errorf("chain differs (error %v) for:\n%s", err, spelling)
		}
	}
}

func TestNetworkRefusesBadFiles(t *testing.T) {
	generations, text := newGenerationsWithSuccessor(t)
	for _, test := range []struct{ before, after, expected string }{
		{"address", "host", `network.toml:5: unknown key`},
		{generations[0].Tally.PublicKey.String(), "abc", "network.toml:6:"},
		{generations[0].Tally.PublicKey.String(), generations[0].Keepers[0].PublicKey.String(), "same name or public_key"},
		{"127.0.0.1:0", "127.0.0.1", `address of "tally"`},
		{"2027-02-01T00:00:00Z", "2027-02-01T00:00:00", "is not a time such as"},
		{"2027-02-01T00:00:00Z", "1969-02-01", "not after its predecessor"},
		{"start = '2027-02-01T00:00:00Z'", "", "successor 1: start"},
		{"keeper-a = ", "keeper-x = ", "not a collector of the preceding generation"},
	} {
		_, err := loadNetworkText(t, strings.Replace(text, test.before, test.after, 1))
		assert.ExpectError(t, err, test.expected)
	}
}

func TestCheckGenerationsRequiresTheConfiguredRole(t *testing.T) {
	generations, _ := newGenerationsWithSuccessor(t)
	keeper := config.Config{Role: config.Keeper}
	assert.RequireNoError(t, installed.CheckGenerations(&keeper, generations, configtest.NewKey(1).Public()))
	assert.RequireNoError(t, installed.CheckGenerations(&keeper, generations, configtest.NewKey(3).Public()))
	assert.ExpectError(t, installed.CheckGenerations(&keeper, generations, generations[0].Tally.PublicKey), "as a keeper")
}
