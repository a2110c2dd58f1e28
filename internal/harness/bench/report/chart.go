package report

import (
	"fmt"
	"math"
	"strings"
)

// A chart's vertical unit is a pixel and its horizontal one a percent of its width, so its labels keep their size in any window.
const (
	chartWidth                      = 100
	tallChartHeight, lowChartHeight = 280, 150
	marginTop, marginBottom         = 20, 24
)

// axis maps values in [minimum, maximum] to [0, 1].
type axis struct {
	minimum, maximum float64
	isLogarithmic    bool
	ticks            []tick
}

// tick is a label. Position is a value on an axis, and a coordinate in a chart.
type tick struct {
	Position float64
	Label    string
}

func (a axis) getFraction(value float64) float64 {
	value = max(a.minimum, min(a.maximum, value))
	if a.isLogarithmic {
		return math.Log(value/a.minimum) / math.Log(a.maximum/a.minimum)
	}
	return (value - a.minimum) / (a.maximum - a.minimum)
}

// newLinearAxis returns an axis from 0 with up to intervalCount steps of 1, 2 or 5 times a power of ten.
func newLinearAxis(maximum float64, intervalCount int) axis {
	result, step := axis{maximum: max(maximum, 1)}, 1.0
	for index := 0; step*float64(intervalCount) < maximum; index++ {
		step *= [...]float64{2, 2.5, 2}[index%3]
	}
	for value := 0.0; value <= result.maximum; value += step {
		result.ticks = append(result.ticks, tick{value, Number(value).String()})
	}
	return result
}

// newLogarithmicAxis returns whole decades, none below lowest, that cover the finite values of lines. An
// infinite value gets one more interval, whose end is labelled as such.
func newLogarithmicAxis(lines []series, lowest float64) axis {
	minimum, maximum, hasInfinity := math.Inf(1), lowest, false
	for _, line := range lines {
		for _, point := range line.points {
			if math.IsInf(point.y, 0) {
				hasInfinity = true
			} else {
				minimum, maximum = min(minimum, point.y), max(maximum, point.y)
			}
		}
	}
	first := int(math.Floor(math.Log10(max(lowest, min(minimum, maximum)))))
	last := max(first+1, int(math.Ceil(math.Log10(maximum))))
	result := axis{minimum: math.Pow10(first), maximum: math.Pow10(last), isLogarithmic: true}
	for exponent := first; exponent <= last; exponent++ {
		result.ticks = append(result.ticks, tick{math.Pow10(exponent), Number(math.Pow10(exponent)).String()})
	}
	if hasInfinity {
		result.maximum *= 10
		result.ticks = append(result.ticks, tick{result.maximum, Number(math.Inf(1)).String()})
	}
	return result
}

type point struct{ x, y float64 }

type series struct {
	name   string
	points []point
}

// chart is the geometry that the template draws.
type chart struct {
	Title                   string
	Height, Top, PlotHeight float64
	XTicks, YTicks          []tick
	Lines                   []line
	Bands                   []band
	xAxis, yAxis            axis
}

type line struct{ Name, Class, Path string }

type band struct {
	X, Width       float64
	Label, Tooltip string
}

func newChart(title string, height float64, xAxis, yAxis axis) *chart {
	c := &chart{
		Title: title, Height: height, Top: marginTop, PlotHeight: height - marginTop - marginBottom, xAxis: xAxis, yAxis: yAxis,
	}
	for _, t := range xAxis.ticks {
		c.XTicks = append(c.XTicks, tick{c.getX(t.Position), t.Label})
	}
	for _, t := range yAxis.ticks {
		c.YTicks = append(c.YTicks, tick{c.getY(t.Position), t.Label})
	}
	return c
}

func roundCoordinate(value float64) float64 { return math.Round(value*100) / 100 }

func (c *chart) getX(value float64) float64 {
	return roundCoordinate(chartWidth * c.xAxis.getFraction(value))
}

func (c *chart) getY(value float64) float64 {
	return roundCoordinate(c.Top + c.PlotHeight*(1-c.yAxis.getFraction(value)))
}

func (c *chart) addLines(lines ...series) *chart {
	for _, s := range lines {
		var path strings.Builder
		command := "M"
		for _, p := range s.points {
			fmt.Fprintf(&path, "%s%g,%g", command, c.getX(p.x), c.getY(p.y))
			command = "L"
		}
		c.Lines = append(c.Lines, line{Name: s.name, Path: path.String()})
	}
	return c
}

func (c *chart) addBars(s series) *chart {
	const minimumHeight = 2
	var path strings.Builder
	bottom := c.Top + c.PlotHeight
	for _, p := range s.points {
		fmt.Fprintf(&path, "M%g,%gV%g", c.getX(p.x), bottom, min(c.getY(p.y), bottom-minimumHeight))
	}
	c.Lines = append(c.Lines, line{Class: "bars", Path: path.String()})
	return c
}

func (c *chart) addBand(start, end float64, label, tooltip string) {
	const minimumWidth = 0.4
	c.Bands = append(c.Bands, band{c.getX(start), max(minimumWidth, roundCoordinate(c.getX(end)-c.getX(start))), label, tooltip})
}
