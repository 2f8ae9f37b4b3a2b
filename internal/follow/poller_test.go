package follow

import (
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/kalvane/kalcount/internal/assert"
	"github.com/kalvane/kalcount/internal/config"
)

func TestRosterSourceCannotRedirect(t *testing.T) {
	server := httptest.NewServer(http.RedirectHandler("/other.csv", http.StatusFound))
	defer server.Close()
	_, err := fetchSignedRoster(t.Context(), &config.Config{FollowRoster: &config.FollowRoster{Source: server.URL}})
	assert.ExpectError(t, err, "HTTP status is 302")
}
