package web_test

import (
	"encoding/json"
	"fmt"
	"math"
	"testing"

	"github.com/kalvane/kalcount/internal/assert"
	"github.com/kalvane/kalcount/internal/protocol"
	"github.com/kalvane/kalcount/internal/protocol/protocoltest"
	"github.com/kalvane/kalcount/internal/results"
	"github.com/kalvane/kalcount/internal/roster"
	"github.com/kalvane/kalcount/internal/web"
	"github.com/kalvane/kalcount/internal/web/webtest"
)

func TestGroupedDistinctCountIsTheSameInEveryOutput(t *testing.T) {
	handler := web.NewHandler(publishCountries(t, 12, 5).GetSource())
	var document results.Document
	assert.RequireNoError(t, json.Unmarshal([]byte(getBody(t, handler, "/v1/rounds/latest/totals.json")), &document))
	groups := document.Distinct[1:]
	if largest := groups[2]; len(groups) != 14 || groups[0].Bin != "" || largest.Bin != "ab" || math.Abs(largest.Estimate-48e4) > 4*largest.StandardError {
		t.Fatalf("groups are %+v, expected the total, 12 countries with 480,000 in ab, and other", groups)
	}
	// The second query reads cached estimates.
	for _, query := range []string{"", "&to=" + document.Round} {
		rows, _ := readSeries(t, handler, "/v1/series?statistic=clients_by_country&from="+document.Round+query)
		for index, group := range groups {
			row := rows[index]
			if row["bin"] != group.Bin || row["value"] != group.Estimate || row["low"] != *group.Low || row["high"] != *group.High {
				t.Errorf("row %v differs from %+v", row, group)
			}
		}
	}
	rows, _ := readSeries(t, handler, "/v1/series?statistic=clients_by_country&bin=&to="+document.Round)
	if len(rows) != 5 || rows[3]["value"] == rows[4]["value"] {
		t.Errorf("series of the total is %v, expected 5 different rows", rows)
	}
	requireText(t, getBody(t, handler, "/statistic?name=clients_by_country"), "All 13 bins", "Anomalous: clients_by_country ak.")
	requireText(t, getBody(t, handler, "/statistic?name=clients_by_country&bin=ab"), results.FormatInteger(int64(groups[2].Estimate)))
}

func TestSiteShowsAWithheldStatisticAsWithheld(t *testing.T) {
	collector := webtest.NewCollector(2, 10)
	setMeasurement(t, collector, fetchStatistic+`role = "exit"`)
	id := webtest.GetToday() - webtest.Day
	publication := collector.BuildPublication(t, id, protocoltest.Outcome{})
	publication.Result.Totals.Withheld = roster.Exit
	encoded := publication.Result.Encode()
	collector.Store(id, encoded, collector.AttestSummary(publication.Round.Scope, publication.Result.Summarize(encoded)))
	handler := web.NewHandler(collector.GetSource())
	requireText(t, getBody(t, handler, "/statistic?name=fetches"), "too few exit relays are included")
	for age := range protocol.RoundID(3) {
		publishFetches(t, collector, age+2, 9e5)
	}
	forbidText(t, crawlSite(t, handler), "Anomalous:")
	for path, expected := range map[string]string{
		"/": "Withheld: fetches.", fmt.Sprint("/rounds/", id): ">withheld</span>", "/statistic?name=fetches": "Withheld on",
		"/statistic?name=fetches&bin=xa": "withheld: too few exit", "/v1/series?statistic=fetches&bin=xa": `"kind":"missing","state":"withheld"`,
	} {
		requireText(t, getBody(t, handler, path), expected)
	}
}

const derivedStatistics = `[[statistic]]
name = "cells"
event = "fetch"
user_bound = 1
group = [{ by = "host", values = ["<img src=x>"] }, { by = "size", edges = [1, 2] }]
[[statistic]]
name = "halves"
event = "fetch"
user_bound = 1
interval = "12h"
unit = "<script>"
scale = 0.001
[[statistic]]
name = "sizes"
event = "fetch"
user_bound = 1
group_by = "size"
edges = [0, 10]
quantiles = [0.1, 0.5, 0.9]
[[ratio]]
name = "cell_ratio"
numerator = "cells"
denominator = "rejected_events"
`

func TestPagesOfUnknownAndUnboundedValuesAreWellFormed(t *testing.T) {
	collector := webtest.NewCollector(2, 10)
	setMeasurement(t, collector, derivedStatistics)
	var pages string
	for index, count := range []int64{0, 1e6, 1e6, 1e6, math.MinInt64, 0, 2e18} {
		counts := []int64{count, count, count}
		collector.Publish(t, webtest.GetToday()-protocol.RoundID(8-index)*webtest.Day, protocoltest.Outcome{
			Counts: map[string][]int64{"cells": counts, "halves": counts, "sizes": counts, "rejected_events": counts},
		})
		pages += crawlSite(t, web.NewHandler(collector.GetSource()))
	}
	requireText(t, pages, ">unknown<", ">at most 0<", ">at least 10<", "Heat map by round", `title="other|[1, 2): `)
}
