package host

// RunForEach starts a task for each value, and calls done when each has called its finish.
func RunForEach[T any](values []T, start func(value T, finish func()), done func()) {
	remainingCount := len(values) + 1
	finish := func() {
		remainingCount--
		if remainingCount == 0 {
			done()
		}
	}
	for _, value := range values {
		start(value, finish)
	}
	finish()
}
