// Package drive keeps cargo on a removable drive. It runs on a harbour office's
// computer, and reaches its region only through the public API.
//
// One drive serves a boat that calls at many regions:
//
//	islandline/NETWORK/notices/from-001.cargo
//	islandline/NETWORK/to-002/from-001-control-5KQ2XW7A.cargo
//	islandline/NETWORK/to-002/from-001-exports-J3MZ6RT4.cargo
//	islandline/NETWORK/to-002/from-003-control-via-40-52-WB4N6YPE.cargo
//	islandline/NETWORK/to-002/from-003-exports-via-0-4096-7HD2LQXC.cargo
//	islandline/NETWORK/letters/health-from-001
//
// Files are small, have plain names and need no links or permissions, so FAT32
// and exFAT will do. There is no index to fall out of step: every file is a run
// of frames that speak for themselves, and a name only says where to look. So a
// drive that is pulled, full or rotting loses just the frames that were hit,
// and the next load, which finds them missing, supplies them.
//
// Anyone may have had the drive. So no symbolic link on it is followed, and nothing
// is written but into a file that has just been made. Directories and cargo are readable by all, and
// writable by whoever may write to the drive's own directory, so offices need not share a user.
//
// # Files
//
// `NETWORK` is the first eight digits of the network's id. The numbers are regions' ids, and the
// last part of a name is random. Each file is cargo, and a new one begins after 8 MiB. Each region
// leaves a copy of every notice that it holds. The names also say in what order to look.
//
// `via` marks a file that a relay wrote, which may hold junk. So its source loads those records
// again, and a relay adds any parcel that is not identical to one there. A relay's file is
// named for the records that it may hold: 40 to 51 above.
//
// From level 4, each region also leaves all the health reports that it holds, sealed as package health says. They are not cargo.
//
// # Loading and unloading
//
// Loading writes every notice that the region holds. It then writes whatever is unsettled, unless
// the drive already has it intact and sealed under the current charter. A relay's leader adds the
// parcels that it holds for others, and keeps them too. A load by a file's source or destination
// removes the file once the destination has certified receiving everything sound in it.
//
// A load with `--new` leaves out what went on earlier drives. But control records go again beside
// any exports, new or already aboard, since they may hold cancels.
//
// Unloading changes nothing on the drive. It also hands the region every parcel between two other
// regions, to relay like one that came by link. When a drive brings a new statement, all five nodes
// note that a boat comes from its author. The region then tells its peers that it reached the
// author a day earlier, so that any daily window is preferred. An island whose boat calls at one
// port can thus trade with every region.
//
// An unload is many requests, and each may go to another node. So it is the unloading office that
// keeps exports behind their cancels. If any control is skipped or damaged, it offers the control
// again, a parcel at a time. A pair's exports then stay on the drive, counted as early, in these
// cases:
//
//   - Some of the pair's control is early, finds no room, or meets a fence or a halt. The exports
//     wait until that control is taken, from this drive or by another way.
//   - Some of the pair's control is damaged, or skipped for another reason, in a file that its
//     source wrote. The exports wait until all the control that the statement in the source's own
//     file of notices counts is sound on the drive, or acknowledged by a statement there. If that
//     statement is lost too, until the source loads the drive again.
//   - Some of the pair's control is damaged or too new in a file that a relay wrote. The exports
//     wait until all the records in the file's name are sound on the drive, or acknowledged. An
//     older release's file names none. Its pair's exports are then taken only from files that do, which
//     a relay's next load writes, and only if all that the source's newest statement counts is sound.
//   - Some of the pair's control is called forged in a file that a relay wrote. The exports wait
//     until the amendment that names its keys is on the drive or in the office's charter, and the
//     destination has applied all that are. Only exports under older keys than that control's wait.
//
// Where a statement or a file's name bounds the damage, a parcel whose label names control up to that
// bound goes to its destination anyway, which keeps out only what could be cancelled. From level 4 that
// is every parcel which was loaded with the damaged control, or after it.
//
// Other junk that a relay has carried holds nothing back. An empty file counts as damaged. A cancel
// whose file is missing altogether was not in the delivery, and holds back only what a label
// names it for. A load leaves damaged control in place
// while its pair has exports on the drive. The source's load for that destination replaces it, even
// with `--new`, and only then clears it away. A relay's load removes nothing, and writes again the
// control that it holds and the drive lacks.
//
// Each node of a relay has its own spool. So every request with exports to pass on begins with all
// of their pair's control on the drive. Damage holds them back as above, whatever their labels name.
// The relay also declines exports in these cases:
//
//   - If that control finds the disk full, it does not keep the exports.
//   - If that control is sealed under keys whose amendment has not come, it does not keep the
//     exports.
//   - If that control finds the quota full, or one key has sealed over 8 MiB of it, it does not
//     keep that key's exports.
//   - If that control was offered, is counted by its source's statement, and is still missing from
//     the spool, it does not keep any key's exports, by drive or by link.
//
// One stolen key cannot cause the last case, since it cannot sign a statement. The unload counts
// the exports that wait, the damage that they wait for, and the parcels that found no room.
package drive
