package web_test

import (
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/kalvane/kalcount/internal/assert"
	"github.com/kalvane/kalcount/internal/measurement"
	"github.com/kalvane/kalcount/internal/node"
	"github.com/kalvane/kalcount/internal/protocol"
	"github.com/kalvane/kalcount/internal/protocol/protocoltest"
	"github.com/kalvane/kalcount/internal/web"
	"github.com/kalvane/kalcount/internal/web/webtest"
)

// startNginx runs the shipped file before upstreamURL, with its own directory and socket, and returns a client of it.
// replacements holds further pairs of old and new text.
func startNginx(t *testing.T, upstreamURL string, replacements ...string) *http.Client {
	executable, err := exec.LookPath("nginx")
	if err != nil {
		executable, err = exec.LookPath("/usr/sbin/nginx")
	}
	if err != nil && os.Getenv("CI") == "true" {
		t.Fatalf("CI is true, so the test of nginx is required: %v", err)
	} else if err != nil {
		t.Skip("nginx is not on PATH: install it to test the shipped configuration")
	}
	shipped, err := os.ReadFile("../../packaging/nginx/kalcount.conf")
	assert.RequireNoError(t, err)
	// nginx creates only the last directory of its cache, and 7380 is the port of the default http_listen.
	if !regexp.MustCompile(`(?s)proxy_cache_path /var/cache/[^/ ]+ .*proxy_pass http://127.0.0.1:7380;`).Match(shipped) {
		t.Error("expected a cache directly in /var/cache, and the upstream port 7380")
	}
	// The path of a socket is limited to about 100 bytes, which t.TempDir can exceed.
	directory, err := os.MkdirTemp("", "nginx")
	assert.RequireNoError(t, err)
	t.Cleanup(func() { _ = os.RemoveAll(directory) })
	socketPath := filepath.Join(directory, "socket")
	site := strings.NewReplacer(append(replacements, "/var/cache", directory, "listen 80", "listen unix:"+socketPath)...).Replace(string(shipped))
	site = regexp.MustCompile(`proxy_pass \S+;`).ReplaceAllString(site, "proxy_pass "+upstreamURL+";")
	for _, kind := range []string{"client_body", "proxy", "fastcgi", "uwsgi", "scgi"} {
		site += fmt.Sprintf("%s_temp_path %s/%[1]s;\n", kind, directory)
	}
	configPath := filepath.Join(directory, "nginx.conf")
	config := fmt.Sprintf("daemon off; master_process off; pid %s/pid; events {}\nhttp { access_log off;\n%s}\n", directory, site)
	assert.RequireNoError(t, os.WriteFile(configPath, []byte(config), 0o600))
	command := exec.Command(executable, "-e", "stderr", "-c", configPath)
	command.Stderr = t.Output()
	assert.RequireNoError(t, command.Start())
	t.Cleanup(func() {
		_ = command.Process.Kill()
		_ = command.Wait()
	})
	return &http.Client{Timeout: stepTimeout, Transport: &http.Transport{
		DisableKeepAlives: true,
		DialContext: func(ctx context.Context, _, _ string) (net.Conn, error) {
			for {
				connection, err := new(net.Dialer).DialContext(ctx, "unix", socketPath)
				if err == nil || !node.WaitForDelay(t.Context(), 20*time.Millisecond) {
					return connection, err
				}
			}
		},
	}}
}

func TestShippedNginxFileServesNoExpiredLatestRound(t *testing.T) {
	collector := webtest.NewCollector(2, 10)
	collector.Measurement.SetSchedule(measurement.NewSchedule(time.Minute, time.Minute, time.Minute))
	first := webtest.GetToday()
	collector.Publish(t, first, protocoltest.Outcome{})
	handler := web.NewHandler(collector.GetSource())
	upstream := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		// Other readers arrive while the first one's refresh is in progress.
		time.Sleep(300 * time.Millisecond)
		handler.ServeHTTP(writer, request)
	}))
	defer upstream.Close()
	client := startNginx(t, upstream.URL)
	expectLatest := func(expected protocol.RoundID) {
		response, err := client.Get("http://proxy.invalid/v1/rounds/latest")
		if err != nil {
			t.Error(err)
			return
		}
		defer response.Body.Close()
		if body, err := io.ReadAll(response.Body); err != nil || !strings.Contains(string(body), expected.String()) {
			t.Errorf("latest is %s with the error %v, expected round %s", body, err, expected)
		}
	}
	expectLatest(first)
	collector.Publish(t, first+60, protocoltest.Outcome{})
	// The entry has max-age=2, and nginx counts whole seconds.
	time.Sleep(4 * time.Second)
	var readers sync.WaitGroup
	for range 4 {
		readers.Go(func() { expectLatest(first + 60) })
	}
	readers.Wait()
}

func TestShippedNginxFileLetsOtherOriginsReadItsOwnErrors(t *testing.T) {
	upstream := httptest.NewServer(web.NewHandler(webtest.NewCollector(2, 10).GetSource()))
	defer upstream.Close()
	client := startNginx(t, upstream.URL, "rate=50r/s", "rate=1r/m", "burst=200", "burst=5")
	fetchStatus := func() int {
		response, err := client.Get("http://proxy.invalid/v1/rounds")
		assert.RequireNoError(t, err)
		defer response.Body.Close()
		// Browsers refuse a repeated header too.
		if origins := response.Header.Values("Access-Control-Allow-Origin"); !slices.Equal(origins, []string{"*"}) {
			t.Fatalf("status %d allows the origins %q, expected one *", response.StatusCode, origins)
		}
		return response.StatusCode
	}
	if status := fetchStatus(); status != http.StatusOK {
		t.Fatalf("status %d, expected 200", status)
	}
	upstream.Close()
	if status := fetchStatus(); status != http.StatusBadGateway {
		t.Fatalf("status %d without the collector, expected 502", status)
	}
	for range 100 {
		if fetchStatus() == http.StatusTooManyRequests {
			return
		}
	}
	t.Error("no status 429 beyond the burst")
}
