# Two checks of the seeded simulation called a safe run a breach

**Found by** the seeded simulation, once [new clusters waited for their mirrors](two-voters-opened-unmirrored.md) and so moved every draw. The product is unchanged.

| seed | what the check said | what happened | the check now |
| --- | --- | --- | --- |
| 9931 | A member answered after a later generation had opened | A lone voter was paused with a read in hand, which had had its round. Such a reply is allowed if its generation can commit nothing more. Its mirror had been sealed, and then lost by its keeper, and the check took a mirror that is not there for one that is not sealed | A member whose keeper lacks a mirror that it aligned can't commit. If a keeper made that anew, the member would count again |
| 159 of "every voter hidden" | A volume was deleted early | A source was being rebuilt from the archive when its disk failed, between the data and the manifest. No member ever ran on it, and it was freed as [a try that failed](../decisions/every-wait-ends.md#tries-that-spend-nothing) | A source that never ran was excused only if it was empty. So is one whose manifest shows a first rewrite that was cut short. One that has lost its manifest is not |
