package results

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"slices"
	"sync/atomic"
	"time"

	"github.com/kalvane/kalcount/internal/codec"
	"github.com/kalvane/kalcount/internal/network"
	"github.com/kalvane/kalcount/internal/node"
	"github.com/kalvane/kalcount/internal/protocol"
)

const (
	// fetchConcurrency is the number of rounds of a series that are in progress at once.
	fetchConcurrency = 16
	maxListSize      = 128 << 20
	maxSummarySize   = 32 << 20
	// maxPreallocation limits the memory that a Content-Length header alone can claim.
	maxPreallocation = 4 << 20
)

// OutdatedNetworkHint follows a verification error, because a genuine result fails too after a successor without every endorsement.
const OutdatedNetworkHint = "If the collectors have changed, get the current network file from the maintainers."

// ErrNotPublished reports that the collector has no published result for a round.
var ErrNotPublished = errors.New("not published")

// Client fetches from one collector's public HTTP API, and verifies results and summaries against the pinned
// collectors. The list of rounds is not signed. A Client is safe for concurrent use.
type Client struct {
	baseURL     *url.URL
	generations network.Generations
	httpClient  *http.Client
	// resultSlot is a semaphore. Concurrent results would share a slow link until each missed the server's minimum rate.
	resultSlot chan struct{}
	// lastSuccess is a duration since createdAt. It tells a refused request that a rate limit admits others.
	createdAt   time.Time
	lastSuccess atomic.Int64
}

// NewClient returns a client for the collector at baseURL.
func NewClient(baseURL string, generations network.Generations) (*Client, error) {
	parsed, err := url.Parse(baseURL)
	if err != nil || (parsed.Scheme != "http" && parsed.Scheme != "https") || parsed.Host == "" {
		return nil, fmt.Errorf("URL %q is not of the form http://HOST:PORT or https://HOST", baseURL)
	}
	return &Client{baseURL: parsed, generations: generations, httpClient: NewHTTPClient(), resultSlot: make(chan struct{}, 1), createdAt: time.Now()}, nil
}

// Close closes the idle connections.
func (c *Client) Close() { c.httpClient.CloseIdleConnections() }

// fetch returns the body at path, or ErrNotPublished for status 404. After status 429 or 503 it retries until no request of c
// has succeeded for progressTimeout.
func (c *Client) fetch(ctx context.Context, path string, maxSize int64) ([]byte, error) {
	address := c.baseURL.JoinPath(path)
	start := time.Since(c.createdAt)
	getRemainingTime := func() time.Duration {
		return max(start, time.Duration(c.lastSuccess.Load())) + progressTimeout - time.Since(c.createdAt)
	}
	for {
		body, delay, err := c.fetchOnce(ctx, address, maxSize)
		if err == nil {
			c.lastSuccess.Store(int64(time.Since(c.createdAt)))
		}
		if delay == 0 {
			return body, err
		}
		// The success of a concurrent request extends the remaining time during the delay.
		for retryTime := time.Now().Add(delay); time.Now().Before(retryTime); {
			if delay > progressTimeout || getRemainingTime() <= 0 {
				return nil, fmt.Errorf("%w; the server asks for a retry after %s, and the limit without progress is %s", err, delay.Round(time.Second), progressTimeout)
			}
			if !node.WaitForDelay(ctx, min(time.Until(retryTime), getRemainingTime())) {
				return nil, errors.Join(err, ctx.Err())
			}
		}
	}
}

func (c *Client) fetchOnce(ctx context.Context, address *url.URL, maxSize int64) (body []byte, retryDelay time.Duration, err error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, address.String(), nil)
	if err != nil {
		return nil, 0, err
	}
	response, err := c.httpClient.Do(request)
	if err != nil {
		return nil, 0, err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		explanation, _ := io.ReadAll(io.LimitReader(response.Body, 1000))
		if response.StatusCode == http.StatusNotFound {
			return nil, 0, ErrNotPublished
		}
		if location := response.Header.Get("Location"); location != "" {
			explanation = []byte("redirect to " + location)
		}
		return nil, parseRetryDelay(response), fmt.Errorf("GET %s: status %d: %q",
			address.Redacted(), response.StatusCode, bytes.TrimSpace(explanation))
	}
	buffer := bytes.NewBuffer(make([]byte, 0, min(response.ContentLength, maxPreallocation)+bytes.MinRead))
	if response.ContentLength <= maxSize {
		if _, err := buffer.ReadFrom(io.LimitReader(response.Body, maxSize+1)); err != nil {
			return nil, 0, fmt.Errorf("GET %s: %w", address.Redacted(), err)
		}
	}
	if max(response.ContentLength, int64(buffer.Len())) > maxSize {
		return nil, 0, fmt.Errorf("GET %s: response is larger than the limit of %d bytes", address.Redacted(), maxSize)
	}
	return buffer.Bytes(), 0, nil
}

// ListRounds returns the collector's rounds, oldest first. States and reasons contain only printable characters.
func (c *Client) ListRounds(ctx context.Context) ([]RoundEntry, error) {
	body, err := c.fetch(ctx, "v1/rounds", maxListSize)
	if errors.Is(err, ErrNotPublished) {
		return nil, fmt.Errorf("%s has no /v1/rounds: expected the public HTTP address of the tally or a keeper", c.baseURL.Redacted())
	} else if err != nil {
		return nil, err
	}
	entries, err := decodeRoundList(body)
	if err != nil {
		return nil, fmt.Errorf("list of rounds: %w", err)
	}
	return entries, nil
}

// FetchResultBytes returns the encoded result of a round without verifying it, or ErrNotPublished.
func (c *Client) FetchResultBytes(ctx context.Context, id protocol.RoundID) ([]byte, error) {
	select {
	case c.resultSlot <- struct{}{}:
		defer func() { <-c.resultSlot }()
	case <-ctx.Done():
		return nil, ctx.Err()
	}
	data, err := c.fetch(ctx, "v1/rounds/"+id.String()+"/result", protocol.MaxResultSize)
	if err != nil {
		return nil, fmt.Errorf("round %s: %w", id, err)
	}
	return data, nil
}

// FetchResult verifies the whole result of a round and returns its view, or ErrNotPublished.
func (c *Client) FetchResult(ctx context.Context, id protocol.RoundID) (*View, error) {
	data, err := c.FetchResultBytes(ctx, id)
	if err != nil {
		return nil, err
	}
	view, err := VerifyResult(c.generations, data)
	if err != nil {
		return nil, fmt.Errorf("result of round %s is invalid: %w\n%s", id, err, OutdatedNetworkHint)
	}
	return requireRound(view, id)
}

// FetchSummary verifies the attested summary of a round and returns its view, or ErrNotPublished.
func (c *Client) FetchSummary(ctx context.Context, id protocol.RoundID) (*View, error) {
	data, err := c.fetch(ctx, "v1/rounds/"+id.String()+"/summary", maxSummarySize)
	if err != nil {
		return nil, fmt.Errorf("round %s: %w", id, err)
	}
	attested := new(protocol.AttestedSummary)
	if err := codec.Decode(data, attested); err != nil {
		return nil, fmt.Errorf("summary of round %s is invalid: %w", id, err)
	}
	view, _, err := VerifySummary(c.generations, attested)
	if err != nil {
		return nil, fmt.Errorf("summary of round %s is invalid: %w\n%s", id, err, OutdatedNetworkHint)
	}
	return requireRound(view, id)
}

func requireRound(view *View, expected protocol.RoundID) (*View, error) {
	if view.Round.ID != expected {
		return nil, fmt.Errorf("collector returned round %s, expected round %s", view.Round.ID, expected)
	}
	return view, nil
}

// FetchLatestResult is FetchResult for the last round that the collector lists as published.
func (c *Client) FetchLatestResult(ctx context.Context) (*View, error) {
	entries, err := c.ListRounds(ctx)
	if err != nil {
		return nil, err
	}
	for _, entry := range slices.Backward(entries) {
		if entry.State == StatePublished {
			view, err := c.FetchResult(ctx, entry.RoundID())
			if err == nil {
				view.LateDisputedCount = entry.LateDisputedCount
				view.Staleness = FormatStaleness(entries, time.Now())
			}
			return view, err
		}
	}
	return nil, fmt.Errorf("%w: the collector has no result yet (rounds listed: %d); kalcount status at the tally says what they wait for", ErrNotPublished, len(entries))
}

// lateDisputeTimeout bounds the wait for the list, which a collector that is catching up withholds.
const lateDisputeTimeout = 3 * time.Second

// AddLateDisputes sets view.LateDisputedCount from the list of rounds.
func (c *Client) AddLateDisputes(ctx context.Context, view *View) error {
	ctx, cancel := context.WithTimeout(ctx, lateDisputeTimeout)
	defer cancel()
	entries, err := c.ListRounds(ctx)
	for _, entry := range entries {
		if entry.RoundID() == view.Round.ID {
			view.LateDisputedCount = entry.LateDisputedCount
		}
	}
	return err
}

// ExplainError adds the listed state and reason of round id to an ErrNotPublished. It returns other errors unchanged.
func (c *Client) ExplainError(ctx context.Context, id protocol.RoundID, err error) error {
	if !errors.Is(err, ErrNotPublished) {
		return err
	}
	entries, listErr := c.ListRounds(ctx)
	if listErr != nil {
		return errors.Join(err, listErr)
	}
	if isInUnknownPeriod(entries, id.Time(), id.Time().Add(time.Second)) {
		return fmt.Errorf("round %s is %s: %s", id, StateUnknown, reasonUnknown)
	}
	for entry := range FillTimeline(entries, id.Time(), id.Time().Add(time.Second), time.Now()) {
		if entry.Reason == reasonBeforeFirst {
			break
		}
		if entry.State == StateUnknown {
			return fmt.Errorf("round %s is %s: %s", id, StateUnknown, entry.ExplainAbsence())
		}
		return fmt.Errorf("%w (%s): %s", err, entry.State, entry.ExplainAbsence())
	}
	return fmt.Errorf("%w: the collector lists no such round", err)
}
