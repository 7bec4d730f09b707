package api

import (
	"testing"

	"requorum/internal/core/fleet"
)

// BenchmarkFrame writes and reads the report of a machine whose 17 members have all moved on.
func BenchmarkFrame(b *testing.B) {
	report := Report{Echo: 1 << 60}
	for i := range uint32(17) {
		report.Volumes = append(report.Volumes, VolumeHint{Volume: fleet.NewVolumeID("shop", i), UID: "u", Member: 1 << 32, Running: true, Latency: 2e6})
	}
	var writer ReportWriter
	reader, size := new(ReportReader), 0
	for b.Loop() {
		for i := range report.Volumes {
			report.Volumes[i].Floor.Commit.Index += 4
			report.Volumes[i].Floor.Revision += 4
		}
		frame := writer.Frame(report)
		size = len(frame)
		if _, err := reader.Read(frame, nil); err != nil {
			b.Fatal(err)
		}
	}
	b.ReportMetric(float64(size), "bytes/frame")
}
