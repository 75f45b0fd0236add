# One round of the manual's recovery loop, for the region named first. Further arguments go to "corrections".
region=$1
rm -rf round
mkdir round
for each in skerry holm; do
	islandline confirm --region $each -o round/$each.confirmation >/dev/null || exit 9
done
islandline backup make --region "$region" round/backup >/dev/null || exit 9
exec islandline corrections "$@" round/*.confirmation --backup round/backup -o round/draft
