// Package shipped tries what a release ships, as its users would meet it: the package, a build from a clone, and the dashboard.
package shipped
