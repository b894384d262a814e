"""What an accepted turn reveals. journal/membership-inference.md has the measurements."""

PRIVACY_NOTICE = (
    "An accepted turn is public for ever, under your account id.",
    "It reveals your mix of classes. In tests with 10 classes, a turn's weights showed its most "
    "frequent class in 22% to 81% of turns, where a guess finds 10%.",
    "Whoever has one of your examples can guess whether you trained on it. In tests, a used "
    "example was told from an unused one 53% to 82% of the time for photos, and 73% to 98% for "
    "text, where a guess has 50%. A better attack or another task can reveal more, so use no data "
    "that must stay secret.",
)
