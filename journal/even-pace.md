# An even pace, and a third thread

**The question for a whole 32-core machine:** with these changes, where does a full-size flood's time go, at 4,000 phones a second and at 7,000?
