package report

import (
	"fmt"
	"math"

	"gonum.org/v1/plot"
	"gonum.org/v1/plot/plotter"
	"gonum.org/v1/plot/plotutil"
	"gonum.org/v1/plot/vg"
)

const maxPlotPoints = 200

// Plot draws, for each series, the share of requests that were answered within
// each time. A curve with misses ends below 100%. The file's ending picks the format.
func (r *Report) Plot(path string) error {
	p := plot.New()
	p.X.Label.Text, p.Y.Label.Text = "client's wait in ms", "% answered"
	p.X.Scale, p.X.Min, p.X.Max, p.Y.Min, p.Y.Max = plot.LogScale{}, 5, 10000, 0, 100
	var ticks plot.ConstantTicks
	for _, ms := range []float64{1, 2, 5, 10, 20, 50, 100, 200, 500, 1000, 2000, 5000, 10000} {
		ticks = append(ticks, plot.Tick{Value: ms, Label: number(ms)})
	}
	p.X.Tick.Marker = ticks
	p.Add(plotter.NewGrid())
	for i, series := range r.Series {
		waits := summarize(series.Samples).waitsMS
		var points plotter.XYs
		for rank, wait := range waits {
			// Thin out the body, and keep all of the tail.
			if !math.IsInf(wait, 0) && (rank%(len(waits)/maxPlotPoints+1) == 0 || len(waits)-rank < maxPlotPoints/4) {
				points = append(points, plotter.XY{X: max(wait, 0.1), Y: 100 * float64(rank+1) / float64(len(waits))})
			}
		}
		line, err := plotter.NewLine(points)
		if err != nil || len(points) == 0 {
			continue
		}
		line.Color, line.Dashes, line.Width = plotutil.DarkColors[i%len(plotutil.DarkColors)], plotutil.Dashes(i/len(plotutil.DarkColors)), vg.Points(1.5)
		p.Add(line)
		p.Legend.Add(fmt.Sprintf("%s (%d)", series.Name, len(waits)), line)
	}
	if err := p.Save(26*vg.Centimeter, 11*vg.Centimeter, path); err != nil {
		return fmt.Errorf("save plot: %w", err)
	}
	return nil
}
