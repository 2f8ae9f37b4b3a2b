package web

import (
	"bytes"
	"cmp"
	"embed"
	"fmt"
	"html/template"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"sync"
	"time"

	"github.com/kalvane/kalcount/internal/node"
	"github.com/kalvane/kalcount/internal/protocol"
	"github.com/kalvane/kalcount/internal/results"
)

const (
	typeHTML = "text/html; charset=utf-8"
	// pageRowCount is the length of one page of a list.
	pageRowCount = 200
)

//go:embed templates static
var siteFiles embed.FS

// getTemplates parses on first use, because relays and worker processes link this package but render no page.
var getTemplates = sync.OnceValue(func() *template.Template {
	return template.Must(template.New("").Funcs(templateFunctions).ParseFS(siteFiles, "templates/*.html"))
})

// page is the input of the layout template. Each page's data embeds it.
type page struct {
	Title   string
	Network string
	// Section is the path of the current navigation link.
	Section string
	// RefreshSeconds makes the browser reload the page. It is 0 for none.
	RefreshSeconds int
}

// pageRequest holds everything that a page depends on besides published rounds, which never change.
type pageRequest struct {
	*handler
	url     *url.URL
	query   url.Values
	roundID string
	entries []results.RoundEntry
	// progress is set for a request that names a round.
	progress []node.RoundProgress
	now      time.Time
}

func (h *handler) addSiteRoutes() {
	h.addPage("/{$}", "overview.html", (*pageRequest).buildOverview)
	h.addPage("/statistics", "statistics.html", (*pageRequest).buildStatisticList)
	// A name can be any text, such as "..", so it is a query parameter and not a path segment.
	h.addPage("/statistic", "statistic.html", (*pageRequest).buildStatisticPage)
	h.addPage("/rounds", "rounds.html", (*pageRequest).buildRoundList)
	h.addPage("/rounds/{id}", "round.html", (*pageRequest).buildRoundPage)
	h.addPage("/rounds/{id}/relays", "relays.html", (*pageRequest).buildRelayList)
	h.addPage("/about", "about.html", (*pageRequest).buildAboutPage)
	for name, contentType := range map[string]string{"style.css": "text/css; charset=utf-8", "icon.svg": "image/svg+xml"} {
		h.addRoute("/"+name, func(*http.Request) (resource, error) {
			readFile := func() ([]byte, error) { return siteFiles.ReadFile("static/" + name) }
			return resource{key: name, contentType: contentType, cacheControl: cacheOneHour, build: readFile}, nil
		}, h.writeErrorPage)
	}
	h.addRoute("/", resolveNothing, h.writeErrorPage)
}

func (h *handler) addPage(pattern, templateName string, buildData func(*pageRequest) (any, error)) {
	h.addRoute(pattern, func(request *http.Request) (resource, error) {
		rounds, err := h.Ledger.ListRounds()
		if err != nil {
			return resource{}, err
		}
		p := &pageRequest{handler: h, url: request.URL, roundID: request.PathValue("id"), now: time.Now()}
		if p.roundID != "" {
			p.progress = slices.DeleteFunc(slices.Clone(h.GetHealth().Rounds), func(round node.RoundProgress) bool { return round.ID != p.roundID })
		}
		// The minute is in the key because a round that never started becomes missing by the passage of time alone.
		key := fmt.Sprintln(request.URL.RequestURI(), hashValues(rounds), hashValues(p.progress), p.now.Unix()/60)
		return resource{key: key, contentType: typeHTML, cacheControl: cacheNever, isRendered: true, build: func() ([]byte, error) {
			// The list is read again so that a queued request does not hold a copy, which is 230 KB for ten years.
			// A page can therefore be newer than its key, but never older.
			rounds, err := h.Ledger.ListRounds()
			if err != nil {
				return nil, err
			}
			p.entries, p.query = convertRounds(rounds), p.url.Query()
			data, err := buildData(p)
			if err != nil {
				return nil, err
			}
			var buffer bytes.Buffer
			err = getTemplates().ExecuteTemplate(&buffer, templateName, data)
			return buffer.Bytes(), err
		}}, nil
	}, h.writeErrorPage)
}

func (h *handler) newPage(title, section string) page {
	return page{Title: title, Network: h.GetChain().Latest().Name, Section: section}
}

func (h *handler) writeErrorPage(writer http.ResponseWriter, status int, message string) {
	data := struct {
		page
		Message string
	}{h.newPage(http.StatusText(status), ""), message}
	if status == http.StatusServiceUnavailable {
		data.RefreshSeconds = 5
	}
	writer.Header().Set("Content-Type", typeHTML)
	writer.WriteHeader(status)
	_ = getTemplates().ExecuteTemplate(writer, "error.html", data) // It fails only if the client has disconnected.
}

func (p *pageRequest) buildAboutPage() (any, error) {
	return struct {
		page
		Collectors any
	}{p.newPage("How to read these figures", "/about"), p.GetChain().At(p.now.Unix()).ListCollectors()}, nil
}

// loadSummary returns the view of a published round without its relays.
func (h *handler) loadSummary(id protocol.RoundID) (*results.View, error) {
	attested, err := h.Ledger.ReadSummary(id)
	if err != nil {
		return nil, err
	}
	round, summary, err := protocol.ParseSummary(h.GetChain(), attested.Body)
	if err != nil {
		return nil, err
	}
	return results.NewView(round, &summary.Totals), nil
}

// loadLatestSummary returns the view of the last published round that starts before end, or nil.
func (p *pageRequest) loadLatestSummary(end time.Time) (*results.View, error) {
	for _, entry := range slices.Backward(p.entries) {
		if entry.State == results.StatePublished && entry.Start.Before(end) {
			return p.loadSummary(entry.RoundID())
		}
	}
	return nil, nil
}

// buildLink returns the URL of this page with one query parameter replaced, or removed if value is empty.
func (p *pageRequest) buildLink(key, value string) string {
	query := p.url.Query()
	query.Set(key, value)
	if value == "" {
		query.Del(key)
	}
	return (&url.URL{Path: p.url.Path, RawQuery: query.Encode()}).String()
}

// pager links the pages of a list. An absent link is empty.
type pager struct {
	Number, Count  int
	Previous, Next string
}

// selectPage returns the rows that the query parameter "page" selects. A number out of range selects the nearest page.
func selectPage[Row any](p *pageRequest, rows []Row) ([]Row, pager) {
	number, _ := strconv.Atoi(p.query.Get("page"))
	links := pager{Count: cmp.Or((len(rows)+pageRowCount-1)/pageRowCount, 1)}
	links.Number = min(max(number, 1), links.Count)
	if links.Number > 1 {
		links.Previous = p.buildLink("page", strconv.Itoa(links.Number-1))
	}
	if links.Number < links.Count {
		links.Next = p.buildLink("page", strconv.Itoa(links.Number+1))
	}
	return rows[(links.Number-1)*pageRowCount : min(links.Number*pageRowCount, len(rows))], links
}
