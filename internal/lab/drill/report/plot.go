package report

import (
	"bytes"
	"cmp"
	"fmt"
	"html"
	"math"
	"slices"
	"time"
)

const (
	plotWidth, plotHeight = 640.0, 300.0
	left, top, legendRow  = 60.0, 44.0, 20.0
)

// colours stay apart for readers who are colour-blind.
var colours = []string{"#0072b2", "#d55e00", "#009e73", "#cc79a7", "#e69f00", "#56b4e9", "#000000"}

type point struct {
	at       float64
	writable int
}

// curve is how many of the measured clusters were writable, by the time since each one's fault.
func (r *Report) curve() []point {
	clusters := r.measured()
	var changes []point
	for _, c := range clusters {
		for _, o := range c.Outages {
			changes = append(changes, point{time.Duration(o.From - c.FaultAt).Seconds(), -1})
			if o.To != Never {
				changes = append(changes, point{time.Duration(o.To - c.FaultAt).Seconds(), +1})
			}
		}
	}
	slices.SortStableFunc(changes, func(a, b point) int { return cmp.Compare(a.at, b.at) })
	points := []point{{0, len(clusters)}}
	for _, c := range changes {
		points = append(points, point{c.at, points[len(points)-1].writable + c.writable})
	}
	return points
}

// tick returns a round step that cuts a range into at most eight.
func tick(most float64) float64 {
	for unit := 1.0; ; unit *= 10 {
		for _, step := range []float64{unit, 2 * unit, 5 * unit} {
			if most <= 8*step {
				return step
			}
		}
	}
}

// Plot draws clusters writable over time as SVG, with a line for each run.
func Plot(runs []*Report) []byte {
	longest, most := 1.0, 1.0
	curves := make([][]point, len(runs))
	for i, r := range runs {
		curves[i] = r.curve()
		longest, most = max(longest, curves[i][len(curves[i])-1].at*1.05), max(most, float64(curves[i][0].writable))
	}
	longest = math.Ceil(longest/tick(longest)) * tick(longest)
	x := func(seconds float64) float64 { return left + seconds/longest*plotWidth }
	y := func(clusters float64) float64 { return top + plotHeight*(1-clusters/most) }

	var b bytes.Buffer
	legend := top + plotHeight + 64
	fmt.Fprintf(&b, `<svg xmlns="http://www.w3.org/2000/svg" width="%g" height="%g" font-family="sans-serif" font-size="13" fill="#333">`+"\n",
		left+plotWidth+30, legend+legendRow*float64(len(runs)))
	fmt.Fprintf(&b, `<rect width="100%%" height="100%%" fill="white"/><text x="%g" y="24" font-size="16">Clusters writable</text>`+"\n", left)
	for n := 0.0; n <= most; n += tick(most) {
		fmt.Fprintf(&b, `<path d="M%g %.1fh%g" stroke="#ddd"/><text x="%g" y="%.1f" text-anchor="end">%g</text>`+"\n", left, y(n), plotWidth, left-8, y(n)+4, n)
	}
	for s := 0.0; s <= longest; s += tick(longest) {
		fmt.Fprintf(&b, `<path d="M%.1f %gv%g" stroke="#eee"/><text x="%.1f" y="%g" text-anchor="middle">%g</text>`+"\n", x(s), top, plotHeight, x(s), y(0)+18, s)
	}
	fmt.Fprintf(&b, `<text x="%g" y="%g" text-anchor="middle">seconds since the fault</text>`+"\n", left+plotWidth/2, y(0)+38)
	for i, r := range runs {
		stroke := fmt.Sprintf(`fill="none" stroke="%s" stroke-width="2"`, colours[i%len(colours)])
		if i >= len(colours) {
			stroke += ` stroke-dasharray="6 3"`
		}
		fmt.Fprintf(&b, `<path %s d="M%g %.1f`, stroke, left, y(float64(curves[i][0].writable)))
		for _, p := range curves[i][1:] {
			fmt.Fprintf(&b, "H%.1fV%.1f", x(p.at), y(float64(p.writable)))
		}
		label := fmt.Sprintf("%s, %s, seed %d: failed", r.Scenario, r.Contender, r.Seed)
		if w := r.Summary.Writable; w != nil {
			label = fmt.Sprintf("%s, %s, seed %d: p99 %s, %d acknowledged writes lost", r.Scenario, r.Contender, r.Seed, w.P99, r.Summary.Lost)
		}
		row := legend + legendRow*float64(i)
		fmt.Fprintf(&b, `H%g"/><path %s d="M%g %gh24"/><text x="%g" y="%g">%s</text>`+"\n", x(longest), stroke, left, row-4, left+32, row, html.EscapeString(label))
	}
	b.WriteString("</svg>\n")
	return b.Bytes()
}
