package main

import (
	"fmt"
	"runtime"
	"strings"
)

const mebibyte = 1 << 20

func formatTable(header string, rows [][]string) string {
	if len(rows) == 0 {
		return ""
	}
	text := "\n| " + header + " |\n" + strings.Repeat("|---", strings.Count(header, "|")+1) + "|\n"
	for _, row := range rows {
		text += "| " + strings.Join(row, " | ") + " |\n"
	}
	return text
}

// formatSeconds gives three significant digits.
func formatSeconds(seconds float64) string {
	switch {
	case seconds >= 0.9995:
		return fmt.Sprintf("%.3g s", seconds)
	case seconds >= 0.9995e-3:
		return fmt.Sprintf("%.3g ms", seconds*1e3)
	}
	return fmt.Sprintf("%.3g µs", seconds*1e6)
}

func formatMebibytes(byteCount int64) string {
	return fmt.Sprintf("%.1f MiB", float64(byteCount)/mebibyte)
}

func formatPercent(fraction float64) string { return fmt.Sprintf("%.2g%%", 100*fraction) }

func formatKilobytes(byteCount float64) string { return fmt.Sprintf("%.1f KB", byteCount/1000) }

func (b *benchmark) getRoundSize() roundSize {
	vectorBytes := float64(b.primitives.vectorBytes)
	return roundSize{float64(len(b.plan.Relays)), float64(b.plan.Network.KeeperCount), vectorBytes, float64(runtime.GOMAXPROCS(0)), b.primitives.sentBytes / vectorBytes}
}

// formatReport ends with the table of targets.
func (b *benchmark) formatReport(isBrief bool) string {
	details := formatTable("Primitive | One core | Per core, all busy", b.listPrimitiveRows()) +
		formatTable("Roofline | One core | All cores busy", b.listRooflineRows()) +
		formatTable("Prio3SumVec, per report | Client | Leader | Each helper | Upload", b.listPrio3Rows()) +
		formatTable("Events from | Sender's core | One core, with the relay | Wall time", b.producerRows) +
		formatTable("Interface | Input | Wall time | Resources", b.interfaceRows)
	targets := formatTable("Figure | Measured | Target | Met | Roofline | Peers", b.listTargetRows())
	if targets == "" {
		return details
	}
	if isBrief {
		details = ""
	}
	return fmt.Sprintf("%s\n%d relays, %d keepers, %d counters, rounds of %s, %d cores, %s. PrivCount was not measured in this run.\n%s",
		details, len(b.plan.Relays), b.plan.Network.KeeperCount, b.plan.Measurement.GetCounterCount(), b.roundDuration, runtime.GOMAXPROCS(0), runtime.Version(), targets)
}

func (b *benchmark) listPrimitiveRows() (rows [][]string) {
	if b.primitives == nil {
		return nil
	}
	loaded := b.primitives.allCores.listPrimitives()
	for index, single := range b.primitives.oneCore.listPrimitives() {
		rows = append(rows, []string{single.name, formatSeconds(*single.cost), formatSeconds(*loaded[index].cost)})
	}
	return rows
}

func (b *benchmark) listRooflineRows() [][]string {
	if b.primitives == nil {
		return nil
	}
	size := b.getRoundSize()
	single := b.primitives.oneCore.computeRoleCosts(size)
	loaded := b.primitives.allCores.computeRoleCosts(size)
	phases := b.primitives.computeTurnaround(size)
	return [][]string{
		{"relay CPU per round", formatSeconds(single.relay.getTotal()), formatSeconds(loaded.relay.getTotal())},
		{"tally CPU per relay", formatSeconds(single.tally.getTotal()), formatSeconds(loaded.tally.getTotal())},
		{"keeper CPU per relay", formatSeconds(single.keeper.getTotal()), formatSeconds(loaded.keeper.getTotal())},
		{"enrollment of all relays", "", formatSeconds(phases.enroll)},
		{"reports of all relays", "", formatSeconds(phases.report)},
		{"finalize", formatSeconds(phases.finalize), ""},
	}
}

func (b *benchmark) listPrio3Rows() (rows [][]string) {
	for _, p := range b.prio3 {
		rows = append(rows, []string{
			fmt.Sprintf("%d aggregators, %d reports, %d cores busy", p.aggregatorCount, p.reportCount, p.coreCount), formatSeconds(p.shard.Seconds()),
			formatSeconds(p.leader.Seconds()), formatSeconds(p.helper.Seconds()), formatKilobytes(float64(p.uploadBytes)),
		})
	}
	return rows
}

// references holds the cells that come from the parts primitives and prio3. They are empty without that part.
type references struct{ turnaround, enroll, report, finalize, tally, keeper, relay, upload string }

func (b *benchmark) formatReferences() (roofline, prio3 references) {
	if b.primitives != nil {
		size := b.getRoundSize()
		roles := b.primitives.allCores.computeRoleCosts(size)
		phases := b.primitives.computeTurnaround(size)
		roofline = references{
			turnaround: formatSeconds(phases.getTotal()), enroll: formatSeconds(phases.enroll),
			report: formatSeconds(phases.report), finalize: formatSeconds(phases.finalize),
			tally: formatSeconds(roles.tally.getTotal()), keeper: formatSeconds(roles.keeper.getTotal()),
			// Unlike the collectors, the relay is measured on a machine that is mostly idle.
			relay: formatSeconds(b.primitives.oneCore.computeRoleCosts(size).relay.getTotal()),
		}
	}
	if len(b.prio3) > 0 {
		const prefix = "; Prio3 "
		p := b.prio3[prio3OneCore]
		prio3 = references{
			tally: prefix + formatSeconds(p.leader.Seconds()), keeper: prefix + formatSeconds(p.helper.Seconds()),
			relay: prefix + formatSeconds(p.shard.Seconds()), upload: prefix + formatKilobytes(float64(p.uploadBytes)),
		}
	}
	return roofline, prio3
}

func formatVerdict(isMet bool) string {
	if isMet {
		return "yes"
	}
	return "**no**"
}

// listRatioRows divides the CPU time of all of Prio3's aggregators by that of all collectors. The caller has the network's figures.
func (b *benchmark) listRatioRows() [][]string {
	if len(b.prio3) == 0 {
		return nil
	}
	const minRatio = 100
	seconds := (b.network.tally.RoundCPU + float64(b.plan.Network.KeeperCount)*b.network.keeper.RoundCPU) / 1000
	idleRatio := b.prio3[prio3OneCore].sumCollectorSeconds() / seconds
	busyRatio := b.prio3[prio3AllCores].sumCollectorSeconds() / seconds
	return [][]string{
		{"Prio3 on an idle core / collectors' CPU", fmt.Sprintf("%.0f", idleRatio), fmt.Sprint("≥ ", minRatio), formatVerdict(idleRatio >= minRatio), "", ""},
		{"– with all cores busy for Prio3 too", fmt.Sprintf("%.0f", busyRatio), "", "", "", ""},
	}
}

// listTargetRows quotes the figures of PrivCount 3.1.0 from docs/performance.md.
func (b *benchmark) listTargetRows() (rows [][]string) {
	roofline, prio3 := b.formatReferences()
	addRow := func(figure string, format func(float64) string, measured, limit float64, bound, peers string) {
		rows = append(rows, []string{figure, format(measured), "≤ " + format(limit), formatVerdict(measured <= limit), bound, peers})
	}
	addDetail := func(figure string, seconds float64, bound string) {
		rows = append(rows, []string{"– " + figure, formatSeconds(seconds), "", "", bound, ""})
	}
	formatMemory := func(byteCount float64) string { return formatMebibytes(int64(byteCount)) }
	if n := b.network; n != nil {
		addRow("turnaround", formatSeconds, *n.slowestRound.TurnaroundSeconds, 0.98, roofline.turnaround, "PrivCount cannot start 6,500")
		addDetail("enroll", *n.slowestRound.EnrollSeconds, roofline.enroll)
		addDetail("report", *n.slowestRound.ReportSeconds, roofline.report)
		addRow("– finalize", formatSeconds, n.maxFinalizeSeconds, 0.15, roofline.finalize, "PrivCount 115 s, extrapolated")
		addRow("tally CPU per relay", formatSeconds, n.tally.RoundCPU/1000, 0.47e-3, roofline.tally, "PrivCount 30-49 ms"+prio3.tally)
		addRow("keeper CPU per relay", formatSeconds, n.keeper.RoundCPU/1000, 0.23e-3, roofline.keeper, "PrivCount 12-18 ms"+prio3.keeper)
		rows = append(rows, b.listRatioRows()...)
		addRow("tally memory", formatMemory, float64(n.tally.PeakResidentBytes), 256*mebibyte, "", "PrivCount 4.9 GiB at 1,700")
		addRow("keeper memory", formatMemory, float64(n.keeper.PeakResidentBytes), 256*mebibyte, "", "PrivCount 549 MiB at 500")
		addRow("relay upload", formatKilobytes, n.relay.SentBytes, 48_000, "", "PrivCount 861 KB"+prio3.upload)
	}
	if r := b.relay; r != nil {
		addRow("relay CPU per round", formatSeconds, r.roundSeconds, 5e-3, roofline.relay, "PrivCount 254 ms"+prio3.relay)
		addDetail(fmt.Sprint("plus idle for ", b.roundDuration), r.idleFraction*b.roundDuration.Seconds(), "")
		addRow("relay idle CPU, a poll per second", formatPercent, r.idleFraction, 0.001, "", "")
		addRow("relay memory", formatMemory, float64(r.peakResidentBytes), 20*mebibyte, "", "PrivCount 72 MiB")
	}
	if b.idle != nil {
		addRow("relay idle CPU", formatPercent, b.idle.idleFraction, 0.0002, "", "")
	}
	if b.producerRows != nil {
		addRow("idle follower CPU", formatPercent, b.idleFollowerFraction, 0.0003, "", "")
	}
	if e := b.events; e != nil {
		rows = append(rows, []string{
			"events on one core", fmt.Sprintf("%.2f M/s, %g allocations", e.eventsPerSecond/1e6, e.allocationsPerEvent), "≥ 2 M/s, 0",
			formatVerdict(e.eventsPerSecond >= 2e6 && e.allocationsPerEvent == 0), "", "PrivCount 1,400-8,700/s",
		})
	}
	return rows
}
