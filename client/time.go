package client

// TimeHeader is on every answer of the API. It gives the region's present time,
// in milliseconds since 1970.
const TimeHeader = "Region-Time"
