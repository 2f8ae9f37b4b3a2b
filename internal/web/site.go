package web

import (
	"bytes"
	"cmp"
	"embed"
	"errors"
	"fmt"
	"html/template"
	"maps"
	"net/http"
	"net/url"
	"strconv"
	"sync"
	"time"

	"github.com/kalvane/kalcount/internal/ledger"
	"github.com/kalvane/kalcount/internal/node"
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
	Notices []notice
}

// pageRequest holds everything that a page depends on besides published rounds, which never change.
type pageRequest struct {
	roundHistory
	url     *url.URL
	query   url.Values
	roundID string
	// catchUpError is set if entries may lack rounds or outcomes. It names the collectors that have not answered.
	catchUpError error
	health       node.Health
	now          time.Time
}

func (h *handler) addSiteRoutes() {
	h.addPage("/{$}", parameters{"rounds": singleInteger, "until": singleRoundID}, "overview.html", (*pageRequest).buildOverview)
	h.addPage("/statistics", parameters{"page": singleInteger}, "statistics.html", (*pageRequest).buildStatisticList)
	// A name can be any text, such as "..", so it is a query parameter and not a path segment.
	h.addPage("/statistic", parameters{
		"name": singleText, "bin": singleText, "rounds": singleInteger, "until": singleRoundID, "page": singleInteger, "sort": singleText,
	}, "statistic.html", (*pageRequest).buildStatisticPage)
	h.addPage("/rounds", parameters{"until": singleRoundID}, "rounds.html", (*pageRequest).buildRoundList)
	h.addPage("/rounds/{id}", parameters{"page": singleInteger}, "round.html", (*pageRequest).buildRoundPage)
	h.addPage("/rounds/{id}/progress", nil, "progress.html", (*pageRequest).buildProgressFrame)
	h.addPage("/rounds/{id}/relays", parameters{"search": singleText, "page": singleInteger},
		"relays.html", (*pageRequest).buildRelayListOfRound)
	h.addPage("/relays", parameters{
		"search": singleText, "round": singleRoundID, "until": singleRoundID, "page": singleInteger,
	}, "relays.html", (*pageRequest).buildRelaySearch)
	h.addPage("/api", nil, "api.html", func(p *pageRequest) (any, error) { return p.newPage("API", "/api"), nil })
	h.addPage("/about", nil, "about.html", (*pageRequest).buildAboutPage)
	for name, contentType := range map[string]string{"style.css": "text/css; charset=utf-8", "icon.svg": "image/svg+xml"} {
		h.addRoute("/"+name, nil, func(*http.Request) (resource, error) {
			readFile := func() ([]byte, error) { return siteFiles.ReadFile("static/" + name) }
			return resource{key: name, contentType: contentType, cacheControl: cacheOneHour, build: buildWhole(readFile)}, nil
		})
	}
	h.addRoute(historyPath, parameters{"name": singleText, "bin": repeatedText, "until": singleRoundID, "from": singleText, "to": singleText}, h.resolveHistory)
	h.mux.HandleFunc("GET /", func(writer http.ResponseWriter, request *http.Request) { h.writeError(writer, request, errUnknownPath) })
	h.mux.HandleFunc("/", func(writer http.ResponseWriter, request *http.Request) { h.writeError(writer, request, errMethod) })
}

func (h *handler) addPage(pattern string, accepted parameters, templateName string, buildData func(*pageRequest) (any, error)) {
	h.addRoute(pattern, accepted, func(request *http.Request) (resource, error) {
		return h.resolveWithRounds(request, func(p *pageRequest) (bodyPart, error) {
			p.health = clearShortfallsDuringOutage(h.GetHealth())
			data, err := buildData(p)
			if err != nil {
				return bodyPart{}, err
			}
			var buffer bytes.Buffer
			err = getTemplates().ExecuteTemplate(&buffer, templateName, data)
			return bodyPart{data: buffer.Bytes()}, err
		})
	})
}

// resolveWithRounds returns an HTML resource that depends on the list of rounds, which may be incomplete.
func (h *handler) resolveWithRounds(request *http.Request, render func(*pageRequest) (bodyPart, error)) (resource, error) {
	p := &pageRequest{roundHistory: roundHistory{Source: h.Source}, url: request.URL, roundID: request.PathValue("id"), now: time.Now()}
	rounds, err := p.listRounds()
	// The time is in the key because health changes, and a round that never started becomes missing, without a new list.
	key := fmt.Sprintln(request.URL.RequestURI(), hashRounds(rounds), p.catchUpError, p.now.Unix()/minRefreshSeconds)
	target := resource{key: key, contentType: typeHTML, cacheControl: cacheNever, isRendered: true}
	if p.catchUpError == nil {
		target.cacheControl = chooseCacheControl(rounds)
	}
	target.build = p.newBuilder(render)
	return target, err
}

// newBuilder returns a builder that calls render with a copy of p. That has a new list of rounds, so that a queued request or a
// slow client holds none, which is 290 KB for ten years. A page can therefore be newer than its key, but never older.
func (p *pageRequest) newBuilder(render func(*pageRequest) (bodyPart, error)) partBuilder {
	original := *p
	original.entries = nil
	return func() (bodyPart, error) {
		p := original
		rounds, err := p.listRounds()
		if err != nil {
			return bodyPart{}, err
		}
		p.entries = convertRounds(rounds)
		p.query = p.url.Query()
		return render(&p)
	}
}

// chooseCacheControl lets a cache keep a response that changes with the rounds until an open round's frame would reload.
func chooseCacheControl(rounds []ledger.RoundInfo) string {
	return fmt.Sprint("public, max-age=", chooseRefreshSeconds(rounds))
}

// chooseRefreshSeconds is computeRefreshSeconds for the last of rounds.
func chooseRefreshSeconds(rounds []ledger.RoundInfo) int {
	var duration int64
	if len(rounds) > 0 {
		times := rounds[len(rounds)-1].Times
		duration = times.End - int64(times.ID)
	}
	return computeRefreshSeconds(duration)
}

func (p *pageRequest) listRounds() ([]ledger.RoundInfo, error) {
	rounds, err := p.Ledger.ListRounds()
	if p.catchUpError = nil; errors.Is(err, ledger.ErrCatchingUp) {
		p.catchUpError, err = err, nil
	}
	return rounds, err
}

func (p *pageRequest) newPage(title, section string) page {
	return page{Title: title, Network: p.GetGenerations().GetLatest().Name, Section: section, Notices: p.listNotices()}
}

// buildLink returns the URL of this page with one query parameter replaced, or removed if value is empty.
func (p *pageRequest) buildLink(key, value string) string {
	query := maps.Clone(p.query)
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
