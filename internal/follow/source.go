package follow

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"os"
	"time"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

	"github.com/kalvane/kalcount/internal/config"
	"github.com/kalvane/kalcount/internal/results"
	"github.com/kalvane/kalcount/internal/roster"
)

// maxUnverifiedBytes bounds the memory that a source takes without the signing key. It holds a roster of 50,000 relays.
const maxUnverifiedBytes = 8 << 20

// readTimeout bounds one whole download. It is a variable so that a test need not wait.
var readTimeout = 5 * time.Minute

// prefixWriter keeps the first limit bytes, and counts all.
type prefixWriter struct {
	prefix           bytes.Buffer
	limit, byteCount int
}

func (w *prefixWriter) Write(data []byte) (int, error) {
	w.byteCount += len(data)
	w.prefix.Write(data[:min(len(data), w.limit-w.prefix.Len())])
	return len(data), nil
}

// fetchSignedRoster returns the text of follow_roster.source, whose signature it has verified. It reads a file above
// maxUnverifiedBytes twice: first only to verify it.
func fetchSignedRoster(ctx context.Context, cfg *config.Config) ([]byte, error) {
	text := &prefixWriter{limit: maxUnverifiedBytes}
	err := copySignedRoster(ctx, text, cfg)
	if err == nil && text.byteCount > text.limit {
		text = &prefixWriter{limit: text.byteCount}
		text.prefix.Grow(text.limit)
		if err = copySignedRoster(ctx, text, cfg); err == nil && text.byteCount > text.limit {
			err = errors.New("the file has changed between two downloads")
		}
	}
	return text.prefix.Bytes(), err
}

// copySignedRoster writes the decoded text of the source to output, and verifies its signature.
func copySignedRoster(ctx context.Context, output io.Writer, cfg *config.Config) error {
	ctx, cancel := context.WithTimeout(ctx, readTimeout)
	defer cancel()
	source, err := openSource(ctx, cfg)
	if err == nil {
		defer source.Close()
		text := transform.NewReader(http.MaxBytesReader(nil, source, roster.MaxFileBytes), unicode.BOMOverride(transform.Nop))
		_, err = roster.VerifySignature(io.TeeReader(text, output), cfg.FollowRoster.PublicKey)
	}
	if _, isTooLarge := errors.AsType[*http.MaxBytesError](err); isTooLarge {
		return fmt.Errorf("the file is larger than the limit of %d bytes", roster.MaxFileBytes)
	} else if err != nil && errors.Is(ctx.Err(), context.DeadlineExceeded) {
		return fmt.Errorf("the download has taken more than %s", readTimeout)
	}
	return err
}

// openSource follows no redirect, so a node contacts only the server that its operator has named.
func openSource(ctx context.Context, cfg *config.Config) (io.ReadCloser, error) {
	if !cfg.FollowRoster.HasURL() {
		return os.Open(cfg.GetRosterSourcePath())
	}
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, cfg.FollowRoster.Source, nil)
	if err != nil {
		return nil, err
	}
	request.Close = true
	response, err := results.NewHTTPClient().Do(request)
	if urlErr, hasURL := errors.AsType[*url.Error](err); hasURL {
		// The URL may hold a token, which does not belong in the log.
		err = urlErr.Err
	}
	if err != nil {
		return nil, err
	}
	if response.StatusCode != http.StatusOK {
		_ = response.Body.Close()
		return nil, fmt.Errorf("HTTP status is %d (%s), expected 200", response.StatusCode, http.StatusText(response.StatusCode))
	}
	return response.Body, nil
}
