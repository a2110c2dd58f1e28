package workload

import (
	"cmp"
	"math"
	"slices"
)

// getZipfShares returns count shares that sum to 1 and fall with the power exponent of their rank.
func getZipfShares(count int, exponent float64) []float64 {
	shares, total := make([]float64, count), 0.0
	for index := range shares {
		shares[index] = math.Pow(float64(index+1), -exponent)
		total += shares[index]
	}
	for index := range shares {
		shares[index] /= total
	}
	return shares
}

// distributeRate divides total in proportion to shares. What exceeds a document's limit goes to the
// other documents, in the same proportion.
func distributeRate(total float64, shares, limits []float64) []float64 {
	order := make([]int, len(shares))
	for index := range order {
		order[index] = index
	}
	// Documents reach their limits in this order as the total rises.
	slices.SortFunc(order, func(a, b int) int {
		return cmp.Or(cmp.Compare(limits[a]/shares[a], limits[b]/shares[b]), cmp.Compare(a, b))
	})
	remainingShares := make([]float64, len(order)+1)
	for rank, index := range slices.Backward(order) {
		remainingShares[rank] = remainingShares[rank+1] + shares[index]
	}
	rates := make([]float64, len(shares))
	for rank, index := range order {
		rates[index] = max(0, min(limits[index], total*shares[index]/remainingShares[rank]))
		total -= rates[index]
	}
	return rates
}
