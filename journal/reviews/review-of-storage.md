# An independent test of the fixes to storage

It covered bugs 470, 602, 605, 606, 620, 623, 624, 625, 634, 635, 641 and 642. Its author wrote none of those fixes.
