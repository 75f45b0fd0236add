// Package links simulates real couriers on virtual time: five to a region, with their TLS, spools
// and routes. A region's nodes share one real ledger in memory, so there is no consensus here.
// Package sim has that.
//
// A seed chooses a story: a map, a storm of payments and faults, an ordeal, and then a calm in which
// the map's links only open and close. Two things must hold:
//
//   - In the calm, every record settles, and each payment is paid once or comes back.
//   - No payment is paid that was cancelled before it could leave.
//
// The seed fixes what is done and when, but not the order of goroutines or the couriers' own dice.
// So to see a failure again may take -count.
//
//	go test ./internal/lab/links -stories 2000 -first 5000 -timeout 0
package links
