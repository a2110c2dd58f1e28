package protocol

import "time"

// TimeLayout is the RFC 3339 form of the times in JSON. It has a fixed width, so times in UTC sort as strings.
const TimeLayout = "2006-01-02T15:04:05.000Z07:00"

// FormatTime returns the Unix time timeMs in TimeLayout, or "" for 0.
func FormatTime(timeMs int64) string {
	if timeMs == 0 {
		return ""
	}
	return time.UnixMilli(timeMs).UTC().Format(TimeLayout)
}
