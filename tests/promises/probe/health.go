package probe

import (
	"errors"
	"regexp"
	"strconv"
	"strings"

	"github.com/kalvane/kalcount/tests/harness/api"
	"github.com/kalvane/kalcount/tests/promises/record"
)

var (
	problemSample = regexp.MustCompile(`(?m)^kalcount_problems\{kind="(\w+)"\} [1-9]`)
	ownNodeSample = regexp.MustCompile(`(?m)^kalcount_collector_nodes\{.*own="true",set="(listed|reachable)"\} (\d+)$`)
)

// readHealth reads /healthz and /metrics in turn.
func (r *Reader) readHealth() {
	r.isMetricsDue = !r.isMetricsDue
	health := record.Health{Node: r.Node, Time: r.getTime(), Path: record.HealthPath}
	if r.isMetricsDue {
		health.Path = record.MetricsPath
	}
	body, err := api.FetchBytes(r.URL + health.Path)
	if statusError, isStatus := errors.AsType[*api.StatusError](err); isStatus && health.Path == record.HealthPath {
		health.Problems = strings.Fields(string(statusError.Body))
	} else if err != nil {
		return
	}
	for _, match := range problemSample.FindAllStringSubmatch(string(body), -1) {
		health.Problems = append(health.Problems, match[1])
	}
	for _, match := range ownNodeSample.FindAllStringSubmatch(string(body), -1) {
		nodeCount, _ := strconv.Atoi(match[2])
		health.MissingNodeCount += map[string]int{"listed": nodeCount, "reachable": -nodeCount}[match[1]]
	}
	r.Writer.Append(record.Record{Healths: []record.Health{health}})
}
