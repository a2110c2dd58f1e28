package geography

import (
	"math"
	"time"
)

const (
	earthRadiusKm     = 6371.0
	radiansPerDegree  = math.Pi / 180
	interSiteBaseRTT  = time.Millisecond
	rttPerKilometre   = 17 * time.Microsecond
	maximumLatitude   = 90
	maximumLongitude  = 180
	degreesInRotation = 360
)

// Point is a position on Earth, in degrees.
type Point struct {
	Latitude, Longitude float64
}

// IsValid reports whether both coordinates are in range.
func (p Point) IsValid() bool {
	return math.Abs(p.Latitude) <= maximumLatitude && math.Abs(p.Longitude) <= maximumLongitude
}

// DistanceKm returns the great-circle distance between a and b.
func DistanceKm(a, b Point) float64 {
	latitudeSine := math.Sin((b.Latitude - a.Latitude) * radiansPerDegree / 2)
	longitudeSine := math.Sin((b.Longitude - a.Longitude) * radiansPerDegree / 2)
	haversine := latitudeSine*latitudeSine +
		math.Cos(a.Latitude*radiansPerDegree)*math.Cos(b.Latitude*radiansPerDegree)*longitudeSine*longitudeSine
	return 2 * earthRadiusKm * math.Asin(math.Sqrt(min(haversine, 1)))
}

// PropagationRTT returns the part of an RTT that the distance between a and b causes.
func PropagationRTT(a, b Point) time.Duration {
	return time.Duration(DistanceKm(a, b) * float64(rttPerKilometre))
}

// Displace returns the point that is distanceKm from p, at bearing radians clockwise from north.
func (p Point) Displace(distanceKm, bearing float64) Point {
	angleSine, angleCosine := math.Sincos(distanceKm / earthRadiusKm)
	startSine, startCosine := math.Sincos(p.Latitude * radiansPerDegree)
	endSine := max(-1, min(1, startSine*angleCosine+startCosine*angleSine*math.Cos(bearing)))
	longitudeChange := math.Atan2(math.Sin(bearing)*angleSine*startCosine, angleCosine-startSine*endSine)
	return Point{
		Latitude:  math.Asin(endSine) / radiansPerDegree,
		Longitude: math.Remainder(p.Longitude+longitudeChange/radiansPerDegree, degreesInRotation),
	}
}
