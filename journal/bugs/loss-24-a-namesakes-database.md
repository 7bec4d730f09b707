# A deleted namesake's database passed for a member's own (loss-24)

**Found by** a model tester of stored data.

**How it showed.** A database of a deleted cluster, put on a volume of a new one of the same name, became the source. The new tenant was served the old one's keys.

**Cause.** A database was tied to its log by member IDs and one member's name, which a namesake repeated.

**Fix.** Names have carried a tag of the cluster's UID since volumes did. But only the log's own member was compared, and an old database may not have that member.
Now any member with another cluster's tag makes the database foreign. One from the first release has no tags, and fails for lacking its digest.

**Test.** `TestANamesakesDatabaseIsForeignEvenIfItLacksTheMember`.
