// Package web serves a collector's public HTTP API and results site. docs/results.md describes both.
//
// Requests come from anyone, and share a process with the rounds. Every response is therefore built by one of two
// workers, is held in a cache of fixed size until it has been sent, and is charged to a CPU budget.
package web

import (
	"context"
	"errors"
	"mime"
	"net/http"
	"net/url"
	"strconv"
	"strings"
	"time"

	"github.com/kalvane/kalcount/internal/ledger"
	"github.com/kalvane/kalcount/internal/network"
	"github.com/kalvane/kalcount/internal/node"
	"github.com/kalvane/kalcount/internal/protocol"
	"github.com/kalvane/kalcount/internal/results"
)

const (
	maxRequestCount = 512
	maxQueueTime    = 10 * time.Second
	// A client has minWriteTime, plus the time that its response takes at minBytesPerSecond.
	minWriteTime      = 20 * time.Second
	minBytesPerSecond = 32 << 10

	securityPolicy = "default-src 'none'; style-src 'self'; img-src 'self'; frame-src 'self'; form-action 'self'; base-uri 'none'; frame-ancestors 'self'"
	// A published round never changes. The list of rounds and every error must be fetched again, a 404 above all.
	cacheImmutable = "public, max-age=31536000, immutable"
	cacheOneHour   = "public, max-age=3600"
	cacheNever     = "no-store"
)

// Ledger is the part of *ledger.Ledger that is public.
type Ledger interface {
	ListRounds() ([]ledger.RoundInfo, error)
	ConfirmRead(id protocol.RoundID, done func(error))
	ReadResult(id protocol.RoundID) ([]byte, error)
	ReadResultPart(id protocol.RoundID, offset, maxSize int) (data []byte, totalSize int, _ error)
	ReadSummary(id protocol.RoundID) (*protocol.AttestedSummary, error)
}

// Source is what the handler reads. Its functions must be safe for concurrent use.
type Source struct {
	Ledger         Ledger
	GetGenerations func() network.Generations
	GetHealth      func() node.Health
	estimates      *results.EstimateCache
}

// resource is a response before its body is built.
type resource struct {
	// key identifies the body: it includes everything that the body depends on.
	key          string
	contentType  string
	cacheControl string
	// fileName is set for a download.
	fileName string
	// isRendered selects the worker, so that pages do not delay the stored bytes that clients verify.
	isRendered bool
	// isDownload marks the bodies that can be large.
	isDownload bool
	build      partBuilder
}

type handler struct {
	Source
	mux                      *http.ServeMux
	downloadCache, pageCache *bodyCache
	budget                   *cpuBudget
	// Each channel is a semaphore.
	requests, readWorker, renderWorker chan struct{}
}

// NewHandler returns the handler of the API under /v1/ and of the site.
func NewHandler(source Source) http.Handler {
	source.estimates = new(results.EstimateCache)
	h := &handler{
		Source: source, mux: http.NewServeMux(), budget: &cpuBudget{readCPUTime: readProcessCPUTime},
		downloadCache: newBodyCache(maxCacheSize), pageCache: newBodyCache(maxPageCacheSize),
		requests: make(chan struct{}, maxRequestCount), readWorker: make(chan struct{}, 1), renderWorker: make(chan struct{}, 1),
	}
	h.addAPIRoutes()
	h.addSiteRoutes()
	return h
}

func (h *handler) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	header := writer.Header()
	header.Set("Content-Security-Policy", securityPolicy)
	header.Set("X-Content-Type-Options", "nosniff")
	header.Set("Referrer-Policy", "no-referrer")
	header.Set("Cache-Control", cacheNever)
	if isAPIPath(request.URL.Path) {
		header.Set("Access-Control-Allow-Origin", "*")
		header.Set("Access-Control-Expose-Headers", "Link, Retry-After")
	}
	h.mux.ServeHTTP(writer, request)
}

func isAPIPath(path string) bool { return strings.HasPrefix(path, "/v1/") || path == historyPath }

// addRoute serves GET requests that match pattern, and have only accepted parameters, with the resource that resolve returns.
func (h *handler) addRoute(pattern string, accepted parameters, resolve func(*http.Request) (resource, error)) {
	h.mux.HandleFunc("GET "+pattern, func(writer http.ResponseWriter, request *http.Request) {
		// Social networks and newsletters add their own parameters to each link.
		if query := accepted.removeUnknown(request.URL.RawQuery); query != request.URL.RawQuery && !isAPIPath(request.URL.Path) {
			http.Redirect(writer, request, (&url.URL{Path: request.URL.Path, RawQuery: query}).String(), http.StatusFound)
			return
		}
		err := accepted.checkQuery(request.URL.RawQuery)
		if err == nil {
			err = h.serveResource(writer, request, resolve)
		}
		if errors.Is(err, ledger.ErrNotPublished) {
			if err = h.confirmRead(request); err == nil {
				err = h.serveResource(writer, request, resolve)
			}
		}
		if err != nil {
			h.writeError(writer, request, err)
		}
	})
}

// confirmRead waits until the ledger would have the requested round's result if any other node had served it.
func (h *handler) confirmRead(request *http.Request) error {
	id, err := parseRoundID(request.PathValue("id"))
	if err != nil {
		return err
	}
	outcome := make(chan error, 1)
	h.Ledger.ConfirmRead(id, func(err error) { outcome <- err })
	select {
	case err := <-outcome:
		return err
	case <-time.After(maxQueueTime):
		// A stalled disk stops the ledger's steps.
		return ledger.ErrCatchingUp
	}
}

func (h *handler) serveResource(writer http.ResponseWriter, request *http.Request, resolve func(*http.Request) (resource, error)) error {
	select {
	case h.requests <- struct{}{}:
		defer func() { <-h.requests }()
	default:
		return errOverloaded
	}
	ctx, cancel := context.WithTimeout(request.Context(), maxQueueTime)
	defer cancel()
	var target resource
	var body *cachedBody
	err := h.runWorker(ctx, h.readWorker, func() (err error) {
		target, err = resolve(request)
		if err == nil {
			body, err = h.acquireBody(target, !target.isRendered)
		}
		return err
	})
	if err == nil && body == nil {
		err = h.runWorker(ctx, h.renderWorker, func() (err error) {
			body, err = h.acquireBody(target, true)
			return err
		})
	}
	if err != nil {
		return err
	}
	target.build = nil // Its closure can hold a list of all rounds, which a slow client must not keep alive.
	setHeaders(writer, target)
	if body.buildNext == nil {
		writer.Header().Set("Content-Length", strconv.Itoa(len(body.data)))
	} else if body.totalSize > 0 {
		writer.Header().Set("Content-Length", strconv.Itoa(body.totalSize))
	}
	if body.nextLink != "" {
		writer.Header().Set("Link", "<"+body.nextLink+`>; rel="next"`)
	}
	h.writeParts(writer, request, target, body)
	return nil
}

// runWorker calls work while it holds worker and the CPU budget is not exhausted.
func (h *handler) runWorker(ctx context.Context, worker chan struct{}, work func() error) error {
	select {
	case worker <- struct{}{}:
		defer func() { <-worker }()
	case <-ctx.Done():
		return errOverloaded
	}
	if delay := h.budget.getDelay(time.Now()); delay > 0 && !node.WaitForDelay(ctx, delay) {
		return errOverloaded
	}
	endWork := h.budget.startWork()
	defer endWork()
	return work()
}

func (h *handler) selectCache(target resource) *bodyCache {
	if target.isDownload {
		return h.downloadCache
	}
	return h.pageCache
}

// acquireBody returns the pinned body of target. If it is not cached and mayBuild is false, it returns nil.
func (h *handler) acquireBody(target resource, mayBuild bool) (*cachedBody, error) {
	cache := h.selectCache(target)
	body := cache.acquire(target.key)
	if body == nil {
		if !mayBuild {
			return nil, nil
		}
		if cache.isFull() {
			return nil, errOverloaded
		}
		part, err := target.build()
		if err != nil {
			return nil, err
		}
		body = cache.insert(target.key, part)
	}
	h.budget.charge(time.Now(), time.Duration(len(body.data))*byteCost)
	return body, nil
}

func setHeaders(writer http.ResponseWriter, target resource) {
	header := writer.Header()
	header.Set("Content-Type", target.contentType)
	header.Set("Cache-Control", target.cacheControl)
	if target.fileName != "" {
		header.Set("Content-Disposition", mime.FormatMediaType("attachment", map[string]string{"filename": target.fileName}))
	}
}
