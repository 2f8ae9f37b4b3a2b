package web

import (
	"cmp"
	"errors"
	"log/slog"
	"net/http"
	"strings"

	"github.com/kalvane/kalcount/internal/ledger"
)

var (
	errOverloaded = errors.New("collector is serving too many requests")
	errMethod     = errors.New("only GET and HEAD requests are served")
)

// notFoundError says why a request names nothing.
type notFoundError string

func (e notFoundError) Error() string { return string(e) }

const errUnknownPath = notFoundError("there is nothing at this path")

// writeError answers with a page, or with one line of text if a program has called the API.
func (h *handler) writeError(writer http.ResponseWriter, request *http.Request, err error) {
	status := http.StatusInternalServerError
	title := "Something went wrong"
	_, isInvalid := errors.AsType[invalidQueryError](err)
	switch _, isNotFound := errors.AsType[notFoundError](err); {
	case isInvalid:
		status = http.StatusBadRequest
		title = "Invalid request"
	case isNotFound, errors.Is(err, ledger.ErrNotPublished), errors.Is(err, ledger.ErrNoRecord):
		status = http.StatusNotFound
		title = "Not found"
	case errors.Is(err, errMethod):
		status = http.StatusMethodNotAllowed
		title = "This site is read-only"
		writer.Header().Set("Allow", "GET, HEAD")
	case errors.Is(err, errOverloaded), errors.Is(err, ledger.ErrCatchingUp):
		status = http.StatusServiceUnavailable
		title = "Try again in a moment"
		writer.Header().Set("Retry-After", "1")
		if errors.Is(err, ledger.ErrCatchingUp) {
			// Only the list's error names the collectors that have not answered.
			_, listErr := h.Ledger.ListRounds()
			err = cmp.Or(listErr, err)
		}
	default:
		// The error can name local paths, so only the log has it.
		slog.Error("public request failed", "route", request.Pattern, "error", err)
		err = errors.New("collector cannot read its stored results")
	}
	message := err.Error()
	if strings.HasPrefix(request.URL.Path, "/v1/") && !strings.Contains(request.Header.Get("Accept"), "text/html") {
		http.Error(writer, message, status)
		return
	}
	data := struct {
		page
		Message string
		Status  int
	}{page{Title: title, Network: h.GetGenerations().GetLatest().Name}, strings.ToUpper(message[:1]) + message[1:], status}
	writer.Header().Set("Content-Type", typeHTML)
	writer.WriteHeader(status)
	_ = getTemplates().ExecuteTemplate(writer, "error.html", data) // It fails only if the client has disconnected.
}
