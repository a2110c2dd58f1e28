package report

import (
	"math"
	"strconv"

	"github.com/bivane/fabric/internal/harness/checker"
)

const (
	lowestPlottedMs = 0.1
	// The percentile axis counts nines: 1 is p90 and 4 is p99.99.
	plottedNines     = 4
	pointsPerNine    = 25
	maxLabelledBands = 12
)

var percentileAxis = axis{
	maximum: plottedNines,
	ticks:   []tick{{math.Log10(2), "p50"}, {1, "p90"}, {2, "p99"}, {3, "p99.9"}, {4, "p99.99"}},
}

func newPercentileSeries(name string, distribution Distribution) series {
	result := series{name: name}
	for step := 1; step <= plottedNines*pointsPerNine && distribution.Count > 0; step++ {
		nines := float64(step) / pointsPerNine
		result.points = append(result.points, point{nines, distribution.source.Quantile(1 - math.Pow(10, -nines))})
	}
	return result
}

func newPercentileChart(title string, lines []series) *chart {
	return newChart(title, tallChartHeight, percentileAxis, newLogarithmicAxis(lines, lowestPlottedMs)).addLines(lines...)
}

func buildLatencyCharts(r *Report, baselines []*Report) []*chart {
	acks := []series{newPercentileSeries(r.Placement, r.AckMs), newPercentileSeries("floor", r.FloorMs)}
	for _, baseline := range baselines {
		acks = append(acks, newPercentileSeries(baseline.Placement, baseline.AckMs))
	}
	return []*chart{
		newPercentileChart("Ack latency (ms)", acks),
		newPercentileChart("Above the floor (ms)", []series{
			newPercentileSeries("excess", r.ExcessMs),
			newPercentileSeries("generator lag", r.GeneratorLagMs),
			newPercentileSeries("overhead", r.OverheadMs),
		}),
	}
}

func buildTimelineCharts(r *Report) []*chart {
	latencies := []series{{name: "p50"}, {name: "p99"}, {name: "max"}}
	var edits, moves series
	for _, row := range r.Timeline {
		middle := float64(row.Second) + 0.5
		edits.points = append(edits.points, point{middle, float64(row.Acknowledged)})
		moves.points = append(moves.points, point{middle, float64(row.Moves)})
		for index, value := range []Number{row.AckMs.P50, row.AckMs.P99, row.AckMs.Max} {
			if row.AckMs.Count > 0 {
				latencies[index].points = append(latencies[index].points, point{middle, float64(value)})
			}
		}
	}
	seconds := newLinearAxis(float64(len(r.Timeline)), 15)
	charts := []*chart{
		newChart("Ack latency (ms)", tallChartHeight, seconds, newLogarithmicAxis(latencies, lowestPlottedMs)).addLines(latencies...),
		newCountChart("Acknowledged edits a second", seconds, edits),
		newCountChart("Moves a second", seconds, moves),
	}
	for index, c := range charts {
		for _, fault := range r.Faults.Each {
			label := ""
			if index == 0 && len(r.Faults.Each) <= maxLabelledBands {
				label = fault.Kind
			}
			c.addBand(fault.AtSeconds, fault.AtSeconds+fault.DurationSeconds, label, fault.Kind+": "+fault.DescribeTargets())
		}
	}
	return charts
}

func newCountChart(title string, seconds axis, counts series) *chart {
	const headroom = 1.1
	maximum := 0.0
	for _, p := range counts.points {
		maximum = max(maximum, p.y)
	}
	return newChart(title, lowChartHeight, seconds, newLinearAxis(maximum*headroom, 5)).addLines(counts)
}

func buildHopCharts(r *Report) []*chart {
	return []*chart{
		newHopChart("Requests by number of forwards", r.Routing.ForwardHops, checker.MaxForwardCount),
		newHopChart("Opens, reads and lookups by overlay hops", r.Routing.LookupHops, checker.MaxLookupHops),
	}
}

func newHopChart(title string, hops Distribution, limit int) *chart {
	limit = max(limit, int(hops.Max))
	hopAxis, counts := axis{minimum: -0.5, maximum: float64(limit) + 0.5}, series{}
	for hopCount := range limit + 1 {
		hopAxis.ticks = append(hopAxis.ticks, tick{float64(hopCount), strconv.Itoa(hopCount)})
		if count := hops.source.CountBucket(float64(hopCount)); count > 0 {
			counts.points = append(counts.points, point{float64(hopCount), float64(count)})
		}
	}
	countAxis := newLogarithmicAxis([]series{counts, {points: []point{{y: 1}}}}, 1)
	return newChart(title, lowChartHeight+marginBottom, hopAxis, countAxis).addBars(counts)
}
