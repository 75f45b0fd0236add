// Package doctor checks a machine's disk, clock, ports, names and devices, and packs what support needs to know.
// It changes nothing, so it may run beside a node.
//
// On a node, it checks the following:
//
//   - The data disk is mounted, has room, is encrypted, and syncs within 10 ms.
//   - The second device is mounted, is a disk of its own, and syncs as quickly.
//   - The secrets are private, the charter names this node, and its certificate is valid.
//   - The clock is within five minutes of the region's time.
//   - The node answers or can listen, and not only on loopback. The other four are in reach, and
//     links can use BBR. It does not try other regions.
//   - The region's name, and each node's name and wildcard, lead to the charter's addresses.
package doctor
