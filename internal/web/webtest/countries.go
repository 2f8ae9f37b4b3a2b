package webtest

import (
	"fmt"
	"math"
	"strings"
	"testing"

	"github.com/kalvane/kalcount/internal/measurement"
	"github.com/kalvane/kalcount/internal/protocol"
	"github.com/kalvane/kalcount/internal/protocol/protocoltest"
)

// countryStatistics follows the default measurement. Its parameters are the country codes, and their address ranges.
const countryStatistics = `
[[statistic]]
name = "users_by_country"
event = "directory_request"
role = "guard"
user_bound = 15
group_by = "country"
values = [%[1]s]
description = "Daily users <by requests>"
unit = "users"
scale = 0.1

[[statistic]]
name = "hourly_requests"
event = "directory_request"
role = "guard"
user_bound = 15
group_by = "country"
values = [%[1]s]
interval = "1h"

[[distinct]]
name = "clients_by_country"
event = "guard_connection"
role = "guard"
field = "client"
epsilon = 0.5
expected_total = 2_000_000
bits = 2_097_152
group_by = "client"
match = "cidr"
classes = { %[2]s }

[[ratio]]
name = "mean_stream_bytes"
numerator = "exit_bytes"
denominator = "exit_streams"
`

// MeasureCountries adds statistics by country and hour, a ratio and quantiles to the default measurement. The countries
// are named aa, ab and so on. 250 of them give 8,000 counters.
func (c *Collector) MeasureCountries(t testing.TB, countryCount int) {
	var values, classes []string
	for index := range countryCount {
		code := fmt.Sprintf("%c%c", 'a'+index/26, 'a'+index%26)
		values = append(values, fmt.Sprintf("%q", code))
		classes = append(classes, fmt.Sprintf(`%s = ["10.%d.0.0/16"]`, code, index))
	}
	text := strings.Replace(measurement.DefaultTOML, "\nedges =", "\nquantiles = [0.5, 0.9]\nedges =", 1)
	text += fmt.Sprintf(countryStatistics, strings.Join(values, ","), strings.Join(classes, ","))
	parsed, err := measurement.Parse("measurement.toml", []byte(text))
	if err != nil {
		t.Fatal(err)
	}
	c.Measurement = parsed
}

// DrawCountries is DrawOutcome for MeasureCountries. The second country is the largest, and each has a daily cycle.
// getFactor multiplies the requests of a country in an hour.
func (c *Collector) DrawCountries(id protocol.RoundID, countryCount int, getFactor func(country, hour int) float64) protocoltest.Outcome {
	outcome := c.DrawOutcome(id)
	daily := make([]int64, countryCount)
	var clients []float64
	for country := range countryCount {
		size := 2e5 / math.Pow(float64(country^1+1), 1.2)
		for hour := range 24 {
			count := int64(size * (1 + 0.6*math.Sin(float64(hour+5*country)*math.Pi/12)) * getFactor(country, hour))
			outcome.Counts["hourly_requests"] = append(outcome.Counts["hourly_requests"], count)
			daily[country] += count
		}
		clients = append(clients, float64(daily[country]/10))
	}
	outcome.Counts["users_by_country"] = daily
	outcome.GroupCounts = map[string][]float64{"clients_by_country": clients}
	return outcome
}
