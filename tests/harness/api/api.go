// Package api reads the public HTTP API of a collector, with types written from its documentation.
package api

import (
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"time"
)

// Round is one element of /v1/rounds.
type Round struct {
	ID     string    `json:"id"`
	Start  time.Time `json:"start"`
	End    time.Time `json:"end"`
	State  string    `json:"state"`
	Reason string    `json:"reason"`
}

// IsClosed reports whether the round is published, aborted, unconfirmed or unknown.
func (r Round) IsClosed() bool {
	return r.State == "published" || r.State == "aborted" || r.State == "unconfirmed" || r.State == "unknown"
}

// Totals is the content of totals.json.
type Totals struct {
	Round    string      `json:"round"`
	Epsilon  float64     `json:"epsilon"`
	Delta    float64     `json:"delta"`
	Included []string    `json:"included"`
	Excluded []Exclusion `json:"excluded"`
	Counters []Counter   `json:"counters"`
	// Coverage is indexed by role.
	Coverage map[string]float64 `json:"coverage"`
	Distinct []Distinct         `json:"distinct"`
	// Withheld names the statistics and distinct counts that have no value.
	Withheld []string `json:"withheld"`
	// Disputed names the included relays of which the tally has learned of a copy.
	Disputed []string `json:"disputed"`
}

// Distinct is one published distinct count.
type Distinct struct {
	Statistic     string   `json:"statistic"`
	Bin           string   `json:"bin"`
	Estimate      float64  `json:"estimate"`
	Low           float64  `json:"low"`
	High          *float64 `json:"high"`
	StandardError float64  `json:"standard_error"`
	Saturated     bool     `json:"saturated"`
	Implausible   bool     `json:"implausible"`
}

// StatusError is a response with a status other than 200.
type StatusError struct {
	URL        string
	StatusCode int
	Body       []byte
}

// Error returns the URL and the status.
func (e *StatusError) Error() string {
	return fmt.Sprintf("GET %s: %d %s", e.URL, e.StatusCode, http.StatusText(e.StatusCode))
}

// Exclusion names a relay that a result omits.
type Exclusion struct {
	Relay  string `json:"relay"`
	Reason string `json:"reason"`
}

// Counter is one published value.
type Counter struct {
	Statistic   string  `json:"statistic"`
	Bin         string  `json:"bin"`
	Value       int64   `json:"value"`
	Sigma       float64 `json:"sigma"`
	Implausible bool    `json:"implausible"`
	// The network's total and its 95% interval are nil where the result has no such figure.
	NetworkEstimate *float64 `json:"network_estimate"`
	NetworkLow      *float64 `json:"network_low"`
	NetworkHigh     *float64 `json:"network_high"`
}

var client = &http.Client{Timeout: 10 * time.Second, Transport: &http.Transport{}}

// FormatRoundID returns the ID of the round that starts at start.
func FormatRoundID(start time.Time) string { return start.UTC().Format("20060102T150405Z") }

// FetchBytes returns the body of url, or a StatusError unless the status is 200.
func FetchBytes(url string) ([]byte, error) {
	response, err := client.Get(url)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	if err == nil && response.StatusCode != http.StatusOK {
		return nil, &StatusError{URL: url, StatusCode: response.StatusCode, Body: body}
	}
	return body, err
}

// FetchRounds returns the rounds that the collector at baseURL lists.
func FetchRounds(baseURL string) ([]Round, error) {
	return fetchJSON[[]Round](baseURL + "/v1/rounds")
}

// FetchTotals returns the totals of a published round.
func FetchTotals(baseURL, roundID string) (Totals, error) {
	return fetchJSON[Totals](baseURL + "/v1/rounds/" + roundID + "/totals.json")
}

func fetchJSON[T any](url string) (T, error) {
	var value T
	body, err := FetchBytes(url)
	if err == nil {
		err = json.Unmarshal(body, &value)
	}
	return value, err
}
