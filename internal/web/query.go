package web

import (
	"fmt"
	"maps"
	"net/url"
	"slices"
	"strconv"
	"strings"

	"github.com/kalvane/kalcount/internal/protocol"
)

// parameterKind says which values a query parameter takes.
type parameterKind int

const (
	singleText parameterKind = iota
	singleInteger
	// singleRoundID may be empty, which selects no round.
	singleRoundID
	repeatedText
)

// parameters maps the name of each query parameter of a route to its kind.
type parameters map[string]parameterKind

// invalidQueryError says which part of a query a route cannot honour.
type invalidQueryError string

func (e invalidQueryError) Error() string { return string(e) }

// checkQuery refuses a query of which the route would ignore a part, because the response would answer another question.
func (p parameters) checkQuery(rawQuery string) error {
	query, err := url.ParseQuery(rawQuery)
	if err != nil {
		return invalidQueryError("the query is malformed: " + err.Error())
	}
	for _, name := range slices.Sorted(maps.Keys(query)) {
		values := slices.Compact(query[name])
		_, integerErr := strconv.Atoi(values[0])
		_, roundErr := protocol.ParseRoundID(values[0])
		switch kind, isKnown := p[name]; {
		case !isKnown:
			return invalidQueryError(fmt.Sprintf("unknown query parameter %.40q: this path takes %q", name, slices.Sorted(maps.Keys(p))))
		case kind != repeatedText && len(values) > 1:
			return invalidQueryError(fmt.Sprintf("query parameter %q has %d values, expected one", name, len(values)))
		case kind == singleInteger && integerErr != nil:
			return invalidQueryError(fmt.Sprintf("query parameter %q is %.40q, expected an integer", name, values[0]))
		case kind == singleRoundID && values[0] != "" && roundErr != nil:
			return invalidQueryError(fmt.Sprintf("query parameter %q: %v", name, roundErr))
		}
	}
	return nil
}

// removeUnknown returns rawQuery without the parameters that p lacks.
func (p parameters) removeUnknown(rawQuery string) string {
	return strings.Join(slices.DeleteFunc(strings.Split(rawQuery, "&"), func(pair string) bool {
		escapedName, _, _ := strings.Cut(pair, "=")
		name, _ := url.QueryUnescape(escapedName) // A malformed name becomes "", which is unknown.
		_, isKnown := p[name]
		return !isKnown
	}), "&")
}
