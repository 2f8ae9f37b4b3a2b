package follow

import (
	"io"
	"net/http"
	"net/http/httptest"
	"runtime"
	"strings"
	"testing"
	"time"

	"github.com/kalvane/kalcount/internal/assert"
	"github.com/kalvane/kalcount/internal/codec"
	"github.com/kalvane/kalcount/internal/config"
	"github.com/kalvane/kalcount/internal/config/configtest"
	"github.com/kalvane/kalcount/internal/roster"
)

// serveSource returns the configuration of a collector whose source is handler.
func serveSource(t *testing.T, handler http.HandlerFunc) *config.Config {
	server := httptest.NewServer(handler)
	t.Cleanup(server.Close)
	return &config.Config{FollowRoster: &config.FollowRoster{Source: server.URL, PublicKey: configtest.NewKey(configtest.MaintainersKeyNumber).Public()}}
}

func TestSourceWithoutTheSigningKeyTakesLittleMemory(t *testing.T) {
	signatureLine, _, _ := strings.Cut(configtest.SignRoster(t, 12, time.Now()), "\n")
	chunk := make([]byte, 1<<20)
	for _, test := range []struct {
		prefix     string
		chunkCount int
		expected   string
	}{{"", 200, "does not start with"}, {signatureLine + "\n", 100, "signature is invalid"}, {signatureLine + "\n", 200, "larger than the limit"}} {
		cfg := serveSource(t, func(writer http.ResponseWriter, _ *http.Request) {
			_, err := io.WriteString(writer, test.prefix)
			for index := 0; index < test.chunkCount && err == nil; index++ {
				_, err = writer.Write(chunk)
			}
		})
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		_, err := fetchSignedRoster(t.Context(), cfg)
		runtime.ReadMemStats(&after)
		assert.ExpectError(t, err, test.expected)
		if allocatedBytes := after.TotalAlloc - before.TotalAlloc; allocatedBytes > 6*maxUnverifiedBytes {
			t.Errorf("an answer of %d MiB allocates %d bytes, expected at most %d", test.chunkCount, allocatedBytes, 6*maxUnverifiedBytes)
		}
	}
}

func TestServedRosterIsDecodedLikeAFile(t *testing.T) {
	small := configtest.SignRoster(t, 12, time.Now())
	large := &roster.Roster{Relays: make([]roster.Relay, maxUnverifiedBytes/100)}
	for index := range large.Relays {
		large.Relays[index] = roster.Relay{Name: strings.Repeat("n", 40), Operator: "operator", Weight: 1}
	}
	largeText, err := large.Sign(configtest.NewKey(configtest.MaintainersKeyNumber), time.Now(), codec.Digest{})
	assert.RequireNoError(t, err)
	if len(largeText) <= maxUnverifiedBytes {
		t.Fatalf("the large roster has %d bytes, expected more than %d", len(largeText), maxUnverifiedBytes)
	}
	for _, text := range []string{small, string(largeText)} {
		for _, mark := range []string{"", "\ufeff"} {
			cfg := serveSource(t, func(writer http.ResponseWriter, _ *http.Request) { _, _ = io.WriteString(writer, mark+text) })
			if fetched, err := fetchSignedRoster(t.Context(), cfg); err != nil || string(fetched) != text {
				t.Errorf("with the mark %q, %d bytes arrive, expected %d; error %v", mark, len(fetched), len(text), err)
			}
		}
	}
}

func TestDownloadOfARosterHasADeadline(t *testing.T) {
	original := readTimeout
	t.Cleanup(func() { readTimeout = original })
	readTimeout = time.Millisecond
	cfg := serveSource(t, func(_ http.ResponseWriter, request *http.Request) { <-request.Context().Done() })
	_, err := fetchSignedRoster(t.Context(), cfg)
	assert.ExpectError(t, err, "has taken more than 1ms")
}
