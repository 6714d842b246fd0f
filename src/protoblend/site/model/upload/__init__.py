"""What a site's upload holds beside its prototypes."""
